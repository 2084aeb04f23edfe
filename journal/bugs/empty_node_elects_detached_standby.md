# A node that had lost its vote elected a detached standby

- **Found by:** The independent test of the operator's tools.
- **Symptom:** The first of two nodes had detached the standby, and later got a new disk. `mppctl promote` then succeeded, and the
  server returned old heap rows until its dispatcher reached a node.
- **Cause:** A standby that has kept running presents no position to its voters.
- **Fix:** Each vote has the node's last commit position. One beyond the standby's WAL counts for the coordinator.
- **Remainder:** The review found that `pg_promote()` skipped this check and that of the disk. Both now depend on the stored role.
- **Rejected:** A position in the request would be behind the nodes' in each planned promotion under load.
- **Test:** `test_node_that_has_lost_its_vote_elects_no_detached_standby` in `tests/standby/test_old_coordinator_disks.py`.
