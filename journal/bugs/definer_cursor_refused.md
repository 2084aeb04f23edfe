# A cursor had the privileges of the role that fetched from it

- **Found by:** The independent test of privileges. `cursor_privileges_at_fetch` is the same bug.
- **Symptom:** A SECURITY DEFINER function's cursor failed with 42501, and a role's cursor ran a revoked
  function if a definer fetched from it.
- **Cause:** PostgreSQL sources started, and functions were checked, at the first fetch.
- **Fix:** Sources start with the executor, and planning checks the functions. If either role lacks a
  privilege at the first fetch, PostgreSQL's executor repeats the query; it is started as the opening
  role. Binding as that role would have been wrong, because stable functions run as the fetching one.
- **Test:** `tests/queries/sql_cases/cursor_privileges_at_fetch.sql`, and `tests/queries/test_statement_binding.py`.
