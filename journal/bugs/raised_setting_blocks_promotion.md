# Different limits on the two servers stopped the standby

- **Found by:** The independent test of the coordinator and its standby.
- **Symptom:** It exited at its promotion after a limit was raised on the coordinator, and at its
  start after one was lowered on both (`lowered_setting_blocks_start`).
- **Cause:** PostgreSQL needs five settings to be at least as high as in the replayed WAL.
- **Fix:** The standby raises them at its start. While its replay is paused for them, it is
  `attaching` and starts no election; `mppctl promote` restarts it.
- **Test:** `tests/standby/test_failover_recovery.py`, the tests of limits.
