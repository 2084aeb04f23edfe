# A cursor fails after its view is dropped

- **Found by:** The independent test of clients.
- **Symptom:** FETCH raises 42P01 if PostgreSQL's executor repeats the query.
- **Cause:** The repetition checks the privileges on the view again.
- **Fix:** Every repetition skips dropped relations, whose privileges were checked when the cursor was opened.
- **Test:** `test_cursor_is_repeated_after_its_view_is_dropped` in `tests/queries/test_cursor_partitions.py`.
