# A commit that loses most data nodes waits with its locks

- **Found by:** The review of the fix for `old_disk_after_node_outage`.
- **Symptom:** Most nodes are lost during a commit, or are silent but not yet noticed. The commit waits
  until they return, and so do readers of a table that it has locked exclusively.
- **Cause:** The commit can be neither undone nor acknowledged, and waits before its locks are released.
- **Fix:** Open. Closing the connection after a timeout was tried, and breaks
  `test_removed_replica_does_not_take_over`, whose clients need a definite outcome. A cancel,
  `statement_timeout` or `mppctl start --force` ends the wait.
- **Test:** `tests/test_commit_quorum.py`, `test_commit_that_waits_for_its_nodes_blocks_no_reader`, an
  expected failure.
