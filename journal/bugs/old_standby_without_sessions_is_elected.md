# An old standby disk that accepts no sessions wins the votes (open)

- **Found by:** The review of the fix for `removed_node_elects_old_standby`.
- **Symptom:** A removed and a stale node elect an old copy of the standby's disk, whose last checkpoint was during a
  transaction with many savepoints. It gives no answer and loses nothing, but both servers then return 08006.
  Stopping the standby and `mppctl detach-standby --force` recover the cluster.
- **Cause:** `end_recovery_without_sessions` collects the votes without the worker's check of the disk.
- **Fix:** Open; none was tried.
- **Test:** `test_removed_node_elects_no_old_standby_without_sessions` in `tests/standby/test_old_coordinator_disks.py` is an
  expected failure.
