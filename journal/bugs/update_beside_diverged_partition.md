# An UPDATE failed for a detaching partition with a column that its parent had dropped

- **Found by:** A comparison with plain PostgreSQL of writes beside `DETACH PARTITION ... CONCURRENTLY`.
- **Symptom:** The detachment was interrupted, and the parent then dropped a column. An older REPEATABLE READ transaction got 42804 for an `UPDATE` or `MERGE`
  that moved rows out of that partition, or changed only rows of others. PostgreSQL fails only for a row that stays in the partition or enters it.
- **Cause:** To order its locks and keys, the statement mapped the assigned columns to every partition before its first row.
- **Fix:** A statement with such a partition reads no rows ahead and does not sort them.
- **Test:** `test_update_sees_a_partition_with_a_dropped_column` in `tests/writes/test_moves_beside_detachment.py`.
- **Cost:** That statement locks one row at a time, in the order of its scan.
