# An old coordinator disk served from a stale replica

- **Found by:** The independent test of the coordinator and its standby.
- **Symptom:** A query counted 100 of 200 rows, also while the current node was down
  (`old_disk_while_current_node_is_down`).
- **Cause:** An objection refused only the objecting node, and each other node was activated at
  once.
- **Fix:** No node is activated before most have answered, and one objection stops all work. The
  cost is that a start with half of the nodes needs `mppctl start --force`.
- **Test:** `tests/standby/test_old_coordinator_disks.py`,
  `test_old_disk_does_not_serve_from_a_stale_replica`.
