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

**On the standby.** A list that was edited back only on the standby's machine, while the coordinator was lost, was
still ignored after the promotion. A standby that is stopped, or whose coordinator does not answer, now gets the
marker too. It removes the marker when it connects for WAL, because later edits on the coordinator reach it only
that way. The tests are `test_node_list_edited_back_on_the_standby_applies` and
`test_edit_on_the_standby_does_not_undo_a_later_one`.
