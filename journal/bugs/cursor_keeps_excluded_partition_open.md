# A cursor keeps a partition open that its filter excludes (open)

- **Found by:** The independent test of clients.
- **Symptom:** DROP or TRUNCATE of that partition raises 55006 in the cursor's session, if the filter is outside a view
  or has a stable function.
- **Cause:** A scan opens every leaf that planning has not pruned, and planning prunes only by the immutable filters of
  the table's own query.
- **Fix:** Open; none was tried. The references cannot just be dropped: the binder reads the leaves at the first fetch,
  when a stable filter may have another value.
- **Test:** `test_partition_that_the_filter_of_a_view_excludes_can_be_dropped` in `tests/queries/test_cursor_partitions.py` is an
  expected failure.
