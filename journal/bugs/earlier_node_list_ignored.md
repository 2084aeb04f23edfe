# A node list that a resize had replaced was ignored for ever

**Found by.** The independent test of the operator's tools.

**Symptom.** After the ports were changed back to those from before a resize, the coordinator dialed
other ports than its configuration had. So did a backup that was restored with that list.

**Cause.** The layout keeps the hashes of replaced lists, because a standby or a restarted server
may still have one as its setting. The coordinator could not tell such a setting from an edit.

**Fix.** `mppctl start` can: it has the stored configuration. When an address or a zone changes, it
leaves the new list in a marker file of the acting coordinator, which then stores it whatever its
hash. A restore does the same. The first attempt only forgot the hashes at any other edit, which
missed a list that was edited back directly.

**Test.** `test_configuration_can_return_to_the_list_that_a_resize_has_replaced`, and
`test_outdated_node_list_does_not_undo_a_resize` for the setting that must still be ignored.

**Still open.** A list that is edited back only on the standby's machine, while the coordinator is lost, is
ignored after the promotion. A marker there could outlive later edits on the coordinator, and undo them.
`test_node_list_edited_back_on_the_standby_applies` is expected to fail.
