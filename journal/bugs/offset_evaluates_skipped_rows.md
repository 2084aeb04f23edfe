# A volatile function was not called for rows that OFFSET skips

- **Found by:** A lead of the independent test of SQL leads.
- **Symptom:** `SELECT nextval(...) ... OFFSET 5` started at 1 instead of 6.
- **Cause:** The engine applied OFFSET below the select list.
- **Fix:** PostgreSQL's executor sorts and skips the rows of such a query.
- **Test:** `tests/queries/sql_cases/offset_evaluates_skipped_rows.sql`.
