# A nested function was translated for its first search path only

- **Found by:** The independent comparison of expressions with plain PostgreSQL. The test of access
  guards found it too.
- **Symptom:** A function that one expression reached under two values of `search_path` used the names
  of the first for both: a tax of 10 instead of 25.
- **Cause:** `RoutineBuilder` cached translations by function and collation.
- **Fix:** The caller's search path is part of the key.
- **Test:** `tests/queries/sql_cases/nested_function_search_path.sql`.
