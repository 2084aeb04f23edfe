# A join in a branch of UNION ALL is sorted by value in a stable function

- **Found by:** The independent review of the fix for `stable_limit_set_function`. Release 0.2.0 does
  not have it.
- **Symptom:** With `LATERAL (VALUES (30), (10))` in the first branch, the function returns 10. SQL
  defines no order here, but PostgreSQL returns 30.
- **Cause:** The order of a branch stops at its joins.
- **Fix:** Open. Undoing the repeatable order would bring back `correlated_limit_deletes_whole_groups`,
  which deletes rows.
- **Test:** `test_stable_function_keeps_the_lateral_order_in_a_branch` in
  `tests/test_repeated_evaluation.py`, an expected failure.
