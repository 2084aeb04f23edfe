# Upserts from two tables deadlocked

- **Found by:** The independent review of the fixes for writes.
- **Symptom:** Two upserts of the same keys deadlocked if the target had a volatile default, a BEFORE
  INSERT trigger, or a `serial` column and a BEFORE UPDATE trigger.
- **Cause:** Without the read-ahead, the source was sorted by its bytes, not by the key.
- **Fix:** An upsert's scans are sorted by its key.
- **Test:** `test_upserts_from_two_tables_lock_their_keys_in_one_order` in
  `tests/writes/test_row_read_ahead.py`.
