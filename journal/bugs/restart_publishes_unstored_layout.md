# A restart published a layout that most nodes had not stored

- **Found by:** The independent check of recorded histories.
- **Symptom:** Two of three nodes failed within the failover delay, and a backend of the coordinator
  crashed. The third node alone then acknowledged a commit, and the other two accepted an old disk
  without it.
- **Cause:** A layout that changes the set of nodes takes effect once half of the previous set has
  stored its position. A new dispatcher did not know that set, and counted the new one at once.
- **Fix:** The header of the layout's file names the previous set until the change has taken effect.
  A new dispatcher counts that set for commits, and repeats the step. A disk from within the change
  needs a majority of both sets at its start, because it may lack a commit of either. The field uses
  bytes that were zero, so the format version is the same. A change of the set costs one more WAL
  flush.
- **Rejected:** Letting the nodes store a position before the layout is written needs no field, but
  does not expose a disk that was copied between the two steps.
- **Test:** `tests/transactions/test_commit_quorum.py`, `test_restart_publishes_no_layout_that_most_nodes_lack` and
  `test_disk_from_within_a_removal_needs_most_of_the_previous_nodes`.
