# A query on the standby delayed its promotion

- **Found by:** The independent test of the coordinator and its standby.
- **Symptom:** The outage was 30 s instead of 11 s.
- **Cause:** The replay waited for `max_standby_streaming_delay`.
- **Fix:** If the replay waits during a promotion, the sessions in a transaction are terminated.
- **Test:** `tests/standby/test_failover_recovery.py`,
  `test_query_on_the_standby_does_not_delay_the_promotion`.
