# An expression index gave old and new rows different keys

- **Found by:** The independent review of the fixes for functions and cleanup. No release has it.
- **Symptom:** A role without SELECT committed a duplicate into a unique expression index, or got 42883.
- **Cause:** The first fix of `index_function_reads_hidden_rows` evaluated existing rows with the path
  `pg_catalog`, and the new row with the session's.
- **Fix:** The check drops only the schemas in which the role could shadow a name.
- **Test:** `test_index_function_keeps_its_schemas` in `tests/clients/test_information_leaks.py`.
