# An unreached function failed if none of its columns was read

- **Found by:** The independent review of the query fixes.
- **Symptom:** `x OR EXISTS (SELECT FROM f())` raised the error of `f` although `x` was always true.
- **Cause:** A PostgreSQL source counted as needed if all its columns were, also if it had none.
- **Fix:** Its rows must be needed too.
- **Test:** `test_unreached_function_without_a_used_column_raises_no_error` in
  `tests/queries/test_unreached_expressions.py`.
