# A stable function failed for a row that it did not read

- **Found by:** The independent review of the fix for `correlated_limit_deletes_whole_groups`, which had
  introduced it. Releases have it only for the elements of a set-returning function, in any function
  or cursor.
- **Symptom:** `SELECT value::int INTO x FROM sorted_view` raised the error of the last row.
- **Cause:** The repeatable order made the value a sort key, and the errors of those are not speculative.
- **Fix:** Every error of a plan with such an order is left to PostgreSQL's executor. A function's
  elements count as ordered rows, of which a reader may need only the first.
- **Test:** `test_stable_function_raises_no_error_for_a_row_that_it_does_not_read` in
  `tests/queries/test_repeated_evaluation.py`, and `test_element_after_the_fetched_one_raises_no_error` in
  `tests/queries/test_unreached_expressions.py`.
