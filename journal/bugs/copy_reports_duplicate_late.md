# COPY succeeded despite a duplicate key

- **Found by:** The independent test of clients and connectors.
- **Symptom:** With a volatile default or a BEFORE trigger, COPY reported success, and 23505 came from a
  later statement, outside the loader's savepoint.
- **Cause:** PostgreSQL then inserts row by row, and never ends the bulk insertion, which flushed the
  rows.
- **Fix:** COPY completes its writes itself before it returns.
- **Test:** `test_copy_reports_duplicate_late` in `tests/load/test_copy_completion.py`.
