# A stable function returned the least element instead of the first

- **Found by:** The independent review of the fix for `correlated_limit_deletes_whole_groups`, which had
  introduced it. No release has it.
- **Symptom:** `SELECT unnest(stops) FROM routes WHERE id = $1 LIMIT 1` returned the least stop. A
  UNION ALL without LIMIT likewise lost the order of its branches (`stable_union_fallback`), and
  LATERAL VALUES that of its rows (`stable_limit_lateral_values`).
- **Cause:** The order that makes a stable function repeatable sorted the elements by value.
- **Fix:** It sorts the function's input rows by value, and their elements by position. The
  orders of UNION ALL and of a join's inputs precede the values.
- **Test:** `test_stable_function_keeps_the_order_of_elements_and_branches` in
  `tests/queries/test_repeated_evaluation.py`.
