# Lost status links used up the WAL senders

- **Found by:** The independent test of the coordinator and its standby.
- **Symptom:** After eight power losses, the standby was not attached again.
- **Cause:** An idle replication connection has no timeout.
- **Fix:** The link sets `idle_session_timeout`. Two WAL senders are reserved for the standby.
- **Test:** `tests/standby/test_failover_recovery.py`, the tests of WAL senders.
