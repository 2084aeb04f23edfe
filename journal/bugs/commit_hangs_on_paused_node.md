# A commit that lost most data nodes waited with its locks

- **Found by:** The review of the fix for `old_disk_after_node_outage`.
- **Symptom:** Most nodes were lost during a commit, or were silent but not yet noticed. The commit waited
  until they returned, and so did readers of a table that it had locked exclusively. Neither
  `transaction_timeout` nor the client's exit ended the wait, and no message named a node.
- **Cause:** The commit can be neither undone nor acknowledged, and waited in the commit callback,
  which precedes the release of its locks.
- **Fix:** The wait follows the release of the locks; the commit is already visible then. It also ends
  with `transaction_timeout` and with the client's exit, and the log names a missing node.
  `transaction_timeout` likewise closes the connection of a commit that waits for the standby.
- **Rejected:** Closing the connection after a fixed time breaks `test_removed_replica_does_not_take_over`,
  whose clients need a definite outcome. A client without a timeout therefore waits for the nodes, as it
  does for PostgreSQL's synchronous standby. A round trip before the decision would slow down every
  commit, and a node could still fail right after it.
- **Test:** `tests/transactions/test_commit_quorum.py`, `test_commit_that_waits_for_its_nodes_blocks_no_reader_and_times_out`.
