# A random filter on one table runs for each joined row

- **Found by:** Independent testing of 0.3.0.
- **Symptom:** `WHERE a.weight > random()` in a join keeps some of the joined rows of each row of `a`. PostgreSQL
  keeps all or none. Release 0.2.1 does the same as this one.
- **Cause:** Filter pushdown and join ordering leave a volatile predicate where it was written.
- **Fix:** None yet.
- **Test:** `test_random_filter_of_a_joined_table_runs_once_per_table_row` in `tests/queries/test_staging.py`, an expected failure.
