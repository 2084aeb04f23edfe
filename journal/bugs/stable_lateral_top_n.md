# A lateral subquery with LIMIT lost its order in a stable function

- **Found by:** The independent review of the fix for `stable_limit_set_function`. No release has it.
- **Symptom:** `FROM customers, LATERAL (SELECT ... ORDER BY id DESC LIMIT 3)` returned its rows by
  value.
- **Cause:** Decorrelation replaces the sort by a filter on a row number, so the repeatable order saw no
  inner order.
- **Fix:** That order includes the keys of the row number.
- **Test:** `test_stable_function_keeps_the_order_of_elements_and_branches` in
  `tests/queries/test_repeated_evaluation.py`.
