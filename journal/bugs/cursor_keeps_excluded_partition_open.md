# A cursor keeps a partition open that its filter excludes (open)

- **Found by:** The independent test of clients.
- **Symptom:** DROP or TRUNCATE of that partition raises 55006 in the cursor's session.
- **Cause:** A scan opens every leaf that planning has not pruned, and planning pruned only by the immutable filters of
  the table's own query.
- **Fixed:** The filters of enclosing queries also prune, through subqueries and views that only select, join and sort rows
  (`binder/reader_restrictions`). Such a query no longer locks the excluded partitions either.
- **Open:** The filter has a stable function, or is above a view with grouping, a window, DISTINCT, a set operation or
  `security_barrier`.
- **Tried and undone:** Holding no references to the leaves. A needed partition could then be dropped too, and the cursor silently
  returned 1 of its 2 rows. Only the first fetch evaluates a stable filter, so no earlier proof tells the two apart. PostgreSQL's planner
  cannot decide at the time of the DROP either, since it prunes by bounds that the transaction may have changed.
- **Test:** `test_partition_that_the_filter_of_a_view_excludes_can_be_dropped`, whose `stable` cases are expected failures, and
  `test_filter_of_a_view_prunes_no_partition_that_it_needs` in `tests/queries/test_cursor_partitions.py`;
  `tests/queries/test_random_view_filters.py`.
