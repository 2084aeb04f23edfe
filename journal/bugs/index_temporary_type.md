# A temporary domain received hidden rows

- **Found by:** The independent review of the fixes for functions and cleanup.
- **Symptom:** A role with only INSERT read all rows through a domain in `pg_temp` that an index
  function named without a schema.
- **Cause:** PostgreSQL resolves types in the temporary schema, whatever the path.
- **Fix:** The check fails while the role has a temporary type that would shadow another, since no path
  excludes it.
- **Test:** `test_index_function_gets_no_temporary_type` in `tests/clients/test_information_leaks.py`.
