# A detachment needed a reload, a catalog and the checkpointer

- **Found by:** The independent test of the coordinator and its standby, and the test of leads under
  faults.
- **Symptom:** After the loss of the standby, queries failed while `postgresql.conf` had an error,
  `pg_authid` was locked (`catalog_lock_blocks_detachment`) or a checkpoint ran
  (`checkpoint_delays_detachment`).
- **Cause:** The worker ran `ALTER SYSTEM`, whose result only the checkpointer published.
- **Fix:** The worker releases the waiting commits itself. The dispatcher skips `pg_authid` while
  that is locked.
- **Test:** `tests/standby/test_failover_recovery.py`, `test_detachment_needs_no_*`.
