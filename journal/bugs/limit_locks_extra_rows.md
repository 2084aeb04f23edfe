# A locking query with LIMIT locked rows that it did not return

- **Found by:** The independent test of rechecks.
- **Symptom:** On a table with heap and distributed partitions, `ORDER BY id LIMIT 10 FOR UPDATE SKIP LOCKED` skipped one row and locked 17. Another worker missed the 7 free rows.
- **Cause:** The number of rows that the query is certain to consume decreased only with the distributed rows.
- **Fix:** A row of a heap partition decreases it too.
- **Test:** `tests/writes/test_limit_locks_extra_rows.py`.
- **Cost:** None.
