# A repeated SQL function computes its unused columns (open)

- **Found by:** The independent test of clients; a regression of `inlined_function_called_twice`.
- **Symptom:** A join of two calls of a STABLE set function raises the error of a column that neither call
  uses, such as a division by zero.
- **Cause:** Such a function is not inlined if its rows may be arbitrary and its arguments may be equal. Every
  window function counted as arbitrary, and every parameter as possibly equal.
- **Fix:** The ranks, and exact aggregates over frames that do not count rows, are repeatable. Arguments are
  compared after folding, with the values of a custom plan. A generic plan that needs the call gets a
  prohibitive cost, so the statement is planned at each execution.
- **Open:** The error remains if the arguments are equal or no constants, and the body does have arbitrary rows,
  as with `row_number()` or LIMIT. Inlining would let the two calls differ, which is worse. A shared CTE would
  compute the same columns in PostgreSQL's executor.
- **Tried and undone:** Inlining all calls over scans that sort by all columns, if a computed column may be unused. The error was gone,
  but the independent test of that change got a count of 0 instead of 3 (`inlined_and_nested_calls_differ`). Each inlined call is planned
  for its own columns, so that a removed join changes its rows, and a call within another function has the engine's order.
  `tests/queries/test_repeated_set_functions.py` shows both.
- **Test:** `test_unused_column_of_a_repeated_function_raises_no_error` in `tests/queries/test_repeated_evaluation.py`,
  whose last case is an expected failure.
