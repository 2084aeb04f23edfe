# A series was expanded although only its first rows were read

- **Found by:** The independent review of the fix for `stable_limit_set_function`. No release has it.
- **Symptom:** The first `FETCH` over a huge `generate_series`, or `LIMIT 1` of a UNION ALL or join with
  one in a stable function, ran until its timeout.
- **Cause:** The cursor held its rows back, since an unread one may raise an error and the query cannot
  be repeated. The function sorted them to be repeatable.
- **Fix:** PostgreSQL's executor runs such a query if it has a series or a cross join; for a cursor, once
  the result exceeds 64 MB. As in PostgreSQL, a series in FROM is then computed whole for each outer row
  that is read. Streaming it instead would raise the errors of unread rows.
- **Test:** `test_partly_read_series_is_not_expanded` and
  `test_cursor_with_random_values_does_not_expand_its_series` in `tests/queries/test_repeated_evaluation.py`.
