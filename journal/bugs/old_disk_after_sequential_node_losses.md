# An old coordinator disk asked only nodes that had left the map

- **Found by:** The independent check of recorded histories.
- **Symptom:** Two of three nodes were removed in turn, and later confirmed a disk that still listed
  them. In `objection_of_unlisted_node_is_ignored`, the only current node had joined after the copy.
- **Cause:** A commit reaches half of the nodes in the current map, and a start asks those in its
  own. The change between the maps left no trace on the nodes.
- **Fix:** Half of the previous map's nodes flush the position of a layout that adds or removes a
  node, before it is published. That adds one flush to a failover. Nodes with an invalid disk are left
  out of that set, or two of three would wait for their own removal (`two_empty_disks`, from the review;
  `test_most_nodes_catch_up_with_empty_disks`).
- **Test:** `tests/transactions/test_commit_quorum.py`, `test_nodes_that_were_removed_in_turn_do_not_confirm_an_old_disk`
  and `test_old_disk_that_does_not_list_a_returned_node_is_refused`.
