# A commit waited without a limit for a standby that could not be detached

- **Found by:** The review of the documented limits.
- **Symptom:** With a lost standby and fewer than three data nodes, or without half of the nodes, a client without `statement_timeout` waited until an operator acted.
- **Cause:** The commit can be neither undone nor acknowledged, and only the client's timeouts ended the wait.
- **Fix:** After 24 times `mpp.peer_timeout`, the server closes the connection, so the client learns that the outcome is unknown.
- **Test:** `test_commit_that_cannot_be_replicated_closes_its_connection`.
- **Cost:** A commit that an operator would have completed after two minutes is no longer acknowledged.
