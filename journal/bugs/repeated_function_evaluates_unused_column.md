# A repeated SQL function computes its unused columns

- **Found by:** The independent test of clients; a regression of `inlined_function_called_twice`.
- **Symptom:** A join of two calls of a STABLE set function raises the error of a column that neither call
  uses, such as a division by zero.
- **Cause:** Such a function is not inlined if its rows may be arbitrary and its arguments may be equal. Every
  window function counted as arbitrary, and every parameter as possibly equal.
- **Fix:** The ranks, and exact aggregates over frames that do not count rows, are repeatable. Arguments are
  compared after folding, with the values of a custom plan. A generic plan that needs the call gets a
  prohibitive cost, so the statement is planned at each execution.
- **Arbitrary rows:** With `row_number()` or LIMIT, plain inlining would let the calls differ, and a shared CTE would compute
  the same columns. If a body has a computed column and the statement may not read all columns of a call, all calls are
  inlined over sorted scans, as those of a locking function are. The scans sort by all columns of their table, because
  the used ones differ between the calls.
- **Cost:** Such a statement gathers and sorts the filtered rows of its tables, with all columns. If one of the calls cannot
  be inlined, as in a select list, none is, because the two orders differ; PostgreSQL also computes all columns of that call.
- **Test:** `test_unused_column_of_a_repeated_function_raises_no_error` and `test_calls_with_unused_columns_have_the_same_rows`
  in `tests/queries/test_repeated_evaluation.py`.
