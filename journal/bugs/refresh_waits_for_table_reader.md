# REFRESH waits for a reader of the source table

- **Found by:** Independent testing of 0.3.0.
- **Symptom:** `REFRESH` of an incremental view waits for an open transaction that has queried only its table. New
  readers and writers do not wait behind it.
- **Cause:** The planner locks the storage of each candidate view, and keeps the lock if it rejects the view.
- **Fix:** None yet.
- **Test:** `test_refresh_does_not_wait_for_a_reader_of_the_source_table` in `tests/derived/test_view_ddl.py`, an expected failure.
