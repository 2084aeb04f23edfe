# A standby without sessions ended its recovery without an election

- **Found by:** The independent review of the fixes for the coordinator's succession.
- **Symptom:** It lost the election, and never streamed again. No release had this bug.
- **Cause:** The votes were requested only after the recovery had ended.
- **Fix:** The WAL receiver requests them first.
- **Test:** `tests/standby/test_failover_recovery.py`,
  `test_standby_without_sessions_stays_in_recovery_without_the_votes`.
