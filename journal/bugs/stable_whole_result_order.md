# A stable function's aggregates and whole results differed between calls

- **Found by:** A lead of the review of `correlated_limit_deletes_whole_groups`.
- **Symptom:** `any_value`, `array_agg`, `EXECUTE ... INTO` and the first row of `RETURN QUERY` differed for
  equal arguments, so that `DELETE ... WHERE id <> find_first(key)` could delete all rows of a key.
- **Cause:** Only LIMIT, DISTINCT ON, windows and partly read results had a repeatable order.
- **Fix:** Every result in a stable function is sorted, and so is the input of those aggregates, which
  share one order. That costs a sort of the result or of the aggregated values.
- **Test:** `test_stable_function_repeats_the_result_of_a_whole_query` and
  `test_stable_set_function_repeats_the_order_of_its_rows` in `tests/queries/test_repeated_evaluation.py`.
