# A function that is labeled STABLE draws random values on each node

- **Found by:** The independent test of staging queries (`stable_function_draws_on_each_node`).
- **Symptom:** A materialized CTE of 100 rows of a replicated table had 300 distinct tokens.
- **Cause:** The body of a routine could contain any shippable function, which in 0.3.0 includes the random generators. The
  optimizer trusts the routine's label.
- **Fix:** A routine with a volatile call is neither shipped nor inlined.
- **Test:** `test_stable_function_draws_one_value_for_a_replicated_row` in `tests/queries/test_evaluation_order.py`.
- **Cost:** Such a function runs on the coordinator.
