# DO NOTHING waited for an UPDATE that a trigger had skipped

- **Found by:** The independent test of writes, constraints and DDL.
- **Symptom:** The upsert waited although the row was only locked.
- **Cause:** The lock announced an update before the trigger ran.
- **Fix:** It announces none if the table has a BEFORE UPDATE trigger.
- **Test:** `tests/writes/test_row_read_ahead.py`.
