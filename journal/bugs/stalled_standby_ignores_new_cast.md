# A stalled standby ignores a new cast between built-in types (open)

- **Found by:** The review of the fix for `stalled_standby_uses_old_catalog`.
- **Symptom:** `SELECT 255::text` gives `255` on the standby, and `ff` on the coordinator, where a user has created that cast.
- **Cause:** A query without tables waits for the replay only if it names a user's object, and the old catalog has none here.
- **Why it is open:** Every conversion to text would have to wait, and so would the queries that monitor a stalled standby.
- **Test:** `test_stalled_standby_ignores_no_new_cast` in `tests/standby/test_standby_reads.py` is an expected failure.
