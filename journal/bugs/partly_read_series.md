# A series is expanded although only its first rows are read

- **Found by:** The independent review of the fix for `stable_limit_set_function`. Release 0.2.0 does
  not have it.
- **Symptom:** The first `FETCH` over a huge `generate_series`, or `LIMIT 1` of a UNION ALL or join with
  one in a stable function, runs until its timeout.
- **Cause:** The cursor holds its rows back, since an unread one may raise an error and the query cannot
  be repeated. The function sorts them to be repeatable.
- **Fix:** Open. Undoing either would bring back a wrong error or a wrong result.
- **Test:** `test_partly_read_series_is_not_expanded` in `tests/test_repeated_evaluation.py`, an
  expected failure.
