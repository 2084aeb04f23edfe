# A query misread a detaching partition with other columns than its parent

- **Found by:** The independent test of [the fix for writes](load_into_detaching_partition.md).
- **Symptom:** An older snapshot still reads a partition whose concurrent detachment is pending. After the parent's `DROP COLUMN`, its queries failed with 08P01.
  If that column was added again as a virtual one, they returned the dropped column's values.
- **Cause:** `ALTER TABLE` skips such a partition, and the binder assumed that each partition has its parent's columns.
- **Fix:** The binder compares them, and leaves the query to PostgreSQL's executor if they differ.
- **Test:** `tests/queries/test_detaching_partition_reads.py`.
