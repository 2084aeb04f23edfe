# A coordinator without its volume acknowledged commits

- **Found by:** The independent test of the operator's tools.
- **Symptom:** Without a standby, `mppctl start` created an empty coordinator beside used data nodes.
  All nodes were refused, but it served its empty catalog and committed heap tables.
- **Cause:** A new coordinator counted as confirmed, and a commit needed no node.
- **Fix:** A node of another cluster revokes that confirmation, unless a node has been accepted. A
  commit needs half of the nodes.
- **Test:** `tests/transactions/test_commit_quorum.py`, `test_empty_coordinator_beside_used_nodes_serves_nothing`.
