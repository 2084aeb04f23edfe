# An empty coordinator was created beside used data nodes

- **Found by:** The independent test of the coordinator and its standby.
- **Symptom:** Clients got 42P01 from it, also after the promotion.
- **Cause:** `mppctl start` asked only the data nodes of other hosts.
- **Fix:** It also asks the local nodes that have run before.
- **Test:** `tests/standby/test_old_coordinator_disks.py`,
  `test_empty_coordinator_is_not_created_beside_used_data_nodes`.
