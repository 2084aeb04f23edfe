# A stable function had several results if it was inlined, or in COPY

- **Found by:** A search for other cases of `stable_whole_result_order`.
- **Symptom:** The join of two calls of a SQL function with `LIMIT 5` had 0 or 5 rows. In the WHERE of COPY
  and the USING of ALTER TABLE, a function with `LIMIT 1` had several results for one argument.
- **Cause:** Only a query that an executor's function call ran had a repeatable order.
- **Fix:** COPY FROM and ALTER TABLE count as enclosing statements. A function is not inlined if its rows
  of a distributed table are arbitrary, and the statement has another call that may have equal arguments.
  The filters around such a call then do not reach its scans. Calls in inlined bodies count too
  (`nested_function_rows_differ`), for which the planner analyzes each such body once more. An error in
  that analysis is left to PostgreSQL, which may not plan the call (`unplanned_function_is_analyzed`).
- **Tried:** Sorting the whole rows of the inlined scans. The review found that this made counts read all
  columns (`inlined_aggregate_reads_all_columns`), and that a call which is not inlined has another order
  (`inlined_and_called_function_differ`).
- **Test:** `test_inlined_function_has_the_same_rows_in_each_call` and
  `test_stable_function_has_one_result_in_a_utility_statement` in `tests/queries/test_repeated_evaluation.py`.
