# A node list that a resize had replaced was ignored for ever

**Found by.** The independent test of the operator's tools.

**Symptom.** After the ports were changed back to those from before a resize, the coordinator dialed
other ports than its configuration had.

**Cause.** The layout keeps the hashes of replaced lists, because a standby or a restarted server
may still have one as its setting. They were never removed.

**Fix.** They are removed when a configuration changes the stored list. A list that is edited back
without any other edit in between still equals an outdated setting, and is ignored.

**Test.** `ClusterLayoutTest.ReplacedNodeListIsIgnoredUntilTheConfigurationChanges`.

**Still open.** `test_configuration_can_return_to_the_list_that_a_resize_has_replaced` in
`tests/test_planned_changes.py` is expected to fail for that remaining case.
