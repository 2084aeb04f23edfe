# Errors of class 54 and 42501 were never speculative

- **Found by:** The independent test of expressions and functions.
- **Symptom:** `chr(0)` failed for a row that a guard excludes.
- **Cause:** `is_evaluation_error()` excluded those codes.
- **Fix:** It excludes only the codes of exchanges, 54M.
- **Test:** `tests/queries/sql_cases/excluded_row_limit_error.sql`.
