# A sequence that had become logged repeated 32 values

- **Found by:** The independent review of the fixes for writes.
- **Symptom:** A crash of the coordinator before its next checkpoint repeated committed `serial` values.
- **Cause:** PostgreSQL's copy of a sequence keeps the number of values that need no WAL record.
- **Fix:** That number is reset.
- **Test:** `test_sequence_of_an_unlogged_table_survives_a_crash` in `tests/ddl/test_implicit_rewrites.py`.
