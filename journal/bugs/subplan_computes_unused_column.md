# A subplan computed rows and columns that its reader excludes

- **Found by:** A review of the query code, and cases from public bug reports.
- **Symptom:** A division by zero in a grouped, sorted, DISTINCT or window view, if PostgreSQL's executor reads it, as in
  a single-row write. The column was unused, or the row was excluded by WHERE, a join equality or a correlation.
- **Cause:** The subquery becomes an `MppQuery` before PostgreSQL's planner derives filters and finds unused columns.
  The splitter copied only the literal WHERE conjuncts of the direct parent.
- **Fix:** `push_down_into_subplan` runs when the plan is created, and takes both from PostgreSQL's relation. It replaces
  that copy, and costs a second analysis of the subplan.
- **Correlations:** Running the engine for each outer row would scan a fact table as often, so that was rejected. The view
  is computed once. Only after an error does PostgreSQL repeat it for each outer row, with the filter. For 300 lookups in
  a view over 2 million rows, single runs on a busy machine took 34 ms without an error and 302 ms with one.
- **Volatile filters** cannot be copied, and a repetition would evaluate their side effects twice. A first rule looked only at
  the direct parent, and missed nested, sorted and united views, and a filter beside a subquery. A computed or virtual column now counts like
  a join: PostgreSQL's planner places the filter, and the nodes run only the scans and aggregations below it. Cost: the
  subqueries, sorts and unions between such a filter and the view run on the coordinator. The random test then showed
  that one placeholder in a set operation kept all filters from its other branches.
- **Unreached subqueries:** A repetition evaluated the subqueries of its filters before the first row, which raised their
  errors and advanced their sequences. Its plan now reads each through a parameter that runs the initplan on demand.
  Without an error of the view, PostgreSQL orders the conjuncts above it by their costs, so a cheap one can still precede a
  correlation.
- **Test:** `tests/queries/test_view_filters.py`, `tests/queries/test_random_view_filters.py`, and
  `test_unused_column_below_a_coordinator_join_raises_no_error` in
  `tests/queries/test_speculative_errors.py`.
