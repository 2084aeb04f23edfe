# An old disk was accepted after a run with mpp.role=none

- **Found by:** The independent review of the fixes for the coordinator's succession.
- **Symptom:** It had only the distributed half of an acknowledged transaction.
- **Cause:** An epoch took its positions from the first start of a dispatcher, and any earlier run
  had advanced them.
- **Fix:** Each start stores its positions in a file unless that exists, and the next epoch takes
  them from there.
- **Test:** `tests/standby/test_old_coordinator_disks.py`,
  `test_old_disk_that_has_run_apart_from_the_cluster_is_refused`.
