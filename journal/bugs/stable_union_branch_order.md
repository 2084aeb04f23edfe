# A join in a branch of UNION ALL was sorted by value in a stable function

- **Found by:** The independent review of the fix for `stable_limit_set_function`. No release has it.
- **Symptom:** With `LATERAL (VALUES (30), (10))` in the first branch, the function returned 10. SQL
  defines no order here, but PostgreSQL returns 30.
- **Cause:** The repeatable order had a special case for each shape, and they did not compose.
- **Fix:** One recursion over the plan defines the order of nested loops over sorted tables. Running
  every query with a set function, VALUES or UNION ALL in PostgreSQL's executor was considered and
  rejected: a join of a large table with `unnest($1)` would send that table to the coordinator.
- **Test:** `test_stable_function_keeps_the_lateral_order_in_a_branch` and
  `test_stable_function_keeps_the_order_of_elements_and_branches` in `tests/queries/test_repeated_evaluation.py`.
