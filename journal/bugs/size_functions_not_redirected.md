# The size functions reported one page in functions and defaults

- **Found by:** The independent test of access guards.
- **Symptom:** `pg_table_size` gave 8,192 bytes in SQL functions, CALL arguments, column defaults and
  materialized views.
- **Cause:** Calls were redirected after parse analysis, which those expressions do not pass.
- **Fix:** The planner hook redirects them, and CALL's arguments are redirected after analysis. A SQL
  function that may call one is not inlined. See [size_function_outside_plans](size_function_outside_plans.md)
  for the rest.
- **Test:** `test_size_functions_not_redirected` in `tests/clients/test_information_leaks.py`.
