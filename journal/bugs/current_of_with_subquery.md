# WHERE CURRENT OF was copied into a subquery

- **Found by:** The independent test of SQL leads and plain use.
- **Symptom:** `UPDATE ... FROM (aggregating subquery) WHERE CURRENT OF` failed with 0A000.
- **Cause:** `list_restrictions()` took any conjunct without a foreign column for a filter of the
  subquery.
- **Fix:** It accepts only the nodes that `is_scalar_operation()` lists.
- **Test:** `tests/queries/sql_cases/current_of_with_subquery.sql`.
