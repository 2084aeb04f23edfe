# A standby did not start after a checkpoint with many savepoints

- **Found by:** The independent test of the coordinator and its standby.
- **Symptom:** It never accepted connections, and could not be promoted.
- **Cause:** It needed more WAL to accept sessions, and the coordinator sent none before a session
  had answered.
- **Fix:** The stream's own connection carries the comparison. If the coordinator is lost, `mppctl promote`, or the WAL receiver after the
  promotion delay, ends the recovery and then holds the election.
- **Test:** `tests/standby/test_failover_recovery.py`,
  `test_standby_starts_after_a_checkpoint_with_many_savepoints`.
