# XX000 for a write to a detaching partition with other columns than its parent

- **Found by:** The independent test of views and copies.
- **Symptom:** `DETACH PARTITION ... CONCURRENTLY` was interrupted, and the parent then got a column. An older REPEATABLE READ
  transaction's `INSERT ... SELECT` failed with an internal error. PostgreSQL stores its rows in that partition.
- **Cause:** `ALTER TABLE` skips such a partition, but the nodes' write assumed that each partition has its parent's columns.
- **Fix:** PostgreSQL's executor runs a write that sees a detaching partition with other columns. If the plan did not see it, as below another
  partitioned table, the write fails with 40001.
- **Test:** `tests/load/test_detaching_partition.py`.
