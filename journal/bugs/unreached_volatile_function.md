# A function ran although the query did not reach it

- **Found by:** The independent test of SQL leads and plain use.
- **Symptom:** A get-or-create query inserted a duplicate each time. A subquery with FOR UPDATE likewise
  locked rows that were never read.
- **Cause:** The engine reads every PostgreSQL source to its end.
- **Fix:** Neither may be a source, so PostgreSQL's executor runs the joins above it, over table scans.
- **Test:** `tests/queries/sql_cases/unreached_volatile_function.sql`, and
  `test_locking_subquery_locks_only_the_rows_that_are_read` in `tests/queries/test_repeated_evaluation.py`.
