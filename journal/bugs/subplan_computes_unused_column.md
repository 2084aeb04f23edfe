# A subquery below a coordinator join computes its unused columns (open)

- **Found by:** The independent review of queries.
- **Symptom:** A division by zero in a column of a grouped or sorted view that the query does not use, if PostgreSQL's
  executor runs the join above it, as for a volatile condition.
- **Cause:** The subquery becomes an `MppQuery` with all its columns before PostgreSQL's planner removes the unused ones.
- **Fix:** Open; none was tried.
- **Test:** `test_unused_column_below_a_coordinator_join_raises_no_error` in `tests/queries/test_speculative_errors.py` is an
  expected failure.
