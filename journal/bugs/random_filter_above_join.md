# A random filter on one table runs for each joined row

- **Found by:** Independent testing of 0.3.0.
- **Symptom:** `WHERE a.weight > random()` in a join keeps some of the joined rows of each row of `a`. PostgreSQL
  keeps all or none. Release 0.2.1 does the same as this one.
- **Cause:** Filter pushdown and join ordering leave a volatile predicate where it was written.
- **Fix:** The binder rejects a join with a volatile conjunct that reads a nonempty strict subset of its relations, so
  PostgreSQL's plan places the filter. The query splitter makes the same check: it would otherwise run the join on the nodes
  and the rejected conjunct above it. The cost is a join on the coordinator, also for a user-defined function that is
  volatile only by default.
- **Still open:** A condition outside the view or subquery that has the join. PostgreSQL merges the two query levels first.
- **Test:** `test_random_filter_of_a_joined_table_runs_once_per_table_row` in `tests/queries/test_staging.py`. The next test
  there is the expected failure for the open case.
