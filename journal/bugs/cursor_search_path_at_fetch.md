# A cursor inlined functions at its first fetch

- **Found by:** The independent test of SQL leads and plain use.
- **Symptom:** A cursor that a function had opened under its own `search_path` computed a tax of 75
  instead of 30. It also saw a later CREATE OR REPLACE FUNCTION.
- **Cause:** Functions were inlined when the query was bound for execution.
- **Fix:** The planned `Query` has them inlined already.
- **Test:** `tests/queries/sql_cases/cursor_search_path_at_fetch.sql`.
