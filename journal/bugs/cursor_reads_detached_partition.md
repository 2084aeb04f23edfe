# A cursor misreads a partition that its session has detached

- **Found by:** The review of `partition_loop_refused`, of which it is a regression.
- **Symptom:** After DECLARE and DETACH PARTITION, the cursor returns wrong rows if two columns of the partition
  exchange their names. It breaks if the parent is dropped or loses a column. A repetition by PostgreSQL's
  executor lacks the rows of a detached heap partition.
- **Cause:** The scan binds at its first fetch, and maps the columns of each leaf to the parent's by name. Only
  an attached leaf is sure to have the parent's names.
- **Fix:** Before ATTACH or DETACH of a table that an open statement reads, its scans save PostgreSQL's plan, which
  names only leaves and column numbers. That plan replaces every later binding and repetition. A query that the
  engine has started continues there.
- **Cost:** Such a cursor runs on the coordinator if it had not been fetched from.
- **Test:** `tests/queries/test_cursor_partitions.py`.
