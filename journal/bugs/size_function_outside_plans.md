# The size functions report one page outside a planned query

- **Found by:** The independent review of the fixes to functions and cleanup.
- **Symptom:** `pg_table_size` gives 8,192 bytes in an argument of EXECUTE, in an argument's default,
  and in a column default that COPY or ADD COLUMN evaluates.
- **Cause:** PostgreSQL prepares those expressions without any hook.
- **Fix:** Open. Only a support function in `pg_proc` would reach them, which would change the host's
  catalog. `mpp.pg_table_size` and its two siblings work everywhere.
- **Test:** The expected failure `test_size_function_outside_plans` in `tests/test_hidden_values.py`.
