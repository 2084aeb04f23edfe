# A restarted standby with an apply delay is not promoted automatically (open)

- **Found by:** The review of the fixes for elections.
- **Symptom:** With `recovery_min_apply_delay = 1h`, a standby that restarts after the loss of its coordinator is not
  promoted within 40 s, against 6 s without the setting. `pg_promote()` works, and loses nothing.
- **Cause:** From reading: an unconfirmed standby presents its replayed position to the nodes, which the delay holds back.
- **Fix:** Open; none was tried.
- **Test:** `test_restarted_standby_with_an_apply_delay_is_promoted` in `tests/standby/test_failover_recovery.py` is an
  expected failure.
