# A CTE with a stable function was computed twice

- **Found by:** The independent test of SQL leads and plain use.
- **Symptom:** The self-join of a MATERIALIZED CTE had about 75 of 200 rows.
- **Cause:** `is_repeatable()` accepted every function that is not volatile, although a LIMIT in it
  returns an arbitrary row.
- **Fix:** It accepts only listed operators without a stable user-defined function on the coordinator.
  Equal calls without a column are evaluated once per execution.
- **Test:** `test_cte_with_stable_function_is_computed_once` in `tests/queries/test_repeated_evaluation.py`.
