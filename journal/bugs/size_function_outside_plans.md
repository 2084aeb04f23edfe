# The size functions reported one page outside a planned query

- **Found by:** The independent review of the fixes to functions and cleanup.
- **Symptom:** `pg_table_size` gave 8,192 bytes in an argument of EXECUTE, in an argument's default,
  and in a column default that COPY or ADD COLUMN evaluates.
- **Cause:** PostgreSQL prepares those expressions without any hook, and the function manager has none for
  built-in functions.
- **Fix:** The hook after parse analysis qualifies the calls in a utility statement with schema `mpp`.
  Stored expressions therefore depend on the extension, and those that an earlier release stored must be
  set again. A support function in `pg_proc` would reach those too, but would change the host's catalog.
- **Test:** `test_size_function_outside_plans` in `tests/clients/test_information_leaks.py`.
