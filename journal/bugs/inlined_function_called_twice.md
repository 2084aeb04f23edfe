# A stable function had several results if it was inlined, or in COPY

- **Found by:** A search for other cases of `stable_whole_result_order`.
- **Symptom:** The join of two calls of a SQL function with `LIMIT 5` had 0 or 5 rows. In the WHERE of COPY
  and the USING of ALTER TABLE, a function with `LIMIT 1` had several results for one argument.
- **Cause:** Only a query that an executor's function call ran had a repeatable order.
- **Fix:** COPY FROM and ALTER TABLE count as enclosing statements. If a statement calls a set-returning
  function twice, the scans below its inlined LIMIT, DISTINCT ON, window or aggregate sort whole rows.
  Not inlining it would have kept filters away from the indexes of heap tables.
- **Test:** `test_inlined_function_has_the_same_rows_in_each_call` and
  `test_stable_function_has_one_result_in_a_utility_statement` in `tests/test_repeated_evaluation.py`.
