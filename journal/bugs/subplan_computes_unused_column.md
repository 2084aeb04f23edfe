# A subplan computed rows and columns that its reader excludes (open)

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
  the direct parent, and missed nested and united views, and a filter beside a subquery. A computed or virtual column now counts like
  a join: PostgreSQL's planner places the filter, and the nodes run only the scans and aggregations below it. Cost: the
  subqueries and unions between such a filter and the view run on the coordinator. The random test then showed
  that one placeholder in a set operation kept all filters from its other branches.
- **Unreached subqueries:** A repetition evaluated the subqueries of its filters before the first row, which raised their
  errors and advanced their sequences. Its plan now reads each through a parameter that runs the initplan on demand.
  Without an error of the view, PostgreSQL orders the conjuncts above it by their costs, so a cheap one can still precede a
  correlation.
- **Open:** A volatile filter still follows the columns of a view with `ORDER BY`, other than a grouped one that it reads directly.
  Moving it below the sort was tried and undone: `WHERE pg_try_advisory_lock(id) LIMIT 1` above a sorted view then locked every row,
  where PostgreSQL's index scan locks one (`sorted_view_filter_runs_for_all_rows`, from the independent test of the fix). The `sorted` case of
  `test_volatile_filter_precedes_the_select_list_of_a_view_in_a_subplan` is an expected failure.
- **Test:** `tests/queries/test_view_filters.py`, `tests/queries/test_random_view_filters.py`, and
  `test_unused_column_below_a_coordinator_join_raises_no_error` in
  `tests/queries/test_speculative_errors.py`.
