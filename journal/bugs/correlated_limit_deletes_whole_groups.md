# A correlated LIMIT had other rows for equal parameters

- **Found by:** The independent review of the query fixes.
- **Symptom:** `DELETE ... WHERE ctid <> (SELECT ctid ... WHERE other.key = events.key LIMIT 1)` deleted all
  rows of a quarter of the keys. So did a STABLE function in place of the subquery.
- **Cause:** The scan ran again for each outer row, and its rows came in the order of their arrival.
- **Fix:** A table scan whose parameters change sorts by its columns, except below EXISTS, ANY and ALL. In
  a stable function, so do LIMIT, DISTINCT ON, windows and a result that is read in part. Such a LIMIT
  therefore reads all matching rows. Caching each result would have needed memory without a bound.
- **Test:** `test_correlated_limit_has_one_row_for_equal_parameters` and
  `test_stable_function_has_one_result_for_equal_arguments` in `tests/queries/test_repeated_evaluation.py`.
