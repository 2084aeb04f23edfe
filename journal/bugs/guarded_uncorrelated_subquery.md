# An initplan ran although no row reached it

- **Found by:** The independent test of expressions and functions.
- **Symptom:** `x = 0 OR x < (SELECT a / b ...)` failed with 22012, and `nextval` in such a subquery was
  called.
- **Cause:** A table scan evaluated the initplan to send its value to the nodes.
- **Fix:** The session first applies the filters to one batch. The nodes get the value if that has run
  the initplan; otherwise the session keeps filtering. This costs one more dispatch.
- **Test:** `tests/queries/sql_cases/guarded_uncorrelated_subquery.sql`, and
  `test_initplan_runs_only_if_a_row_reaches_it` in `tests/queries/test_unreached_expressions.py`.
