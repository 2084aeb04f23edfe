# EXPLAIN printed values of hidden rows

- **Found by:** The independent test of access guards.
- **Symptom:** `EXPLAIN ANALYZE` showed a value of a row that a policy hides, or of a column that a view
  omits.
- **Cause:** Binding replaces the parameters of subqueries by their values, and the plan printed them as
  constants.
- **Fix:** If a scan has such a parameter or a stable function, and the statement uses a view, policy or
  rule or writes a table, constants and evaluator calls are printed as `?` except for a superuser. Cost:
  those plans are less readable.
- **Test:** `test_explain_prints_hidden_values` in `tests/clients/test_information_leaks.py`.
