# A query locked the partitions that it had pruned

- **Found by:** Independent testing of 0.3.0, and the test of overload (`view_exhausts_lock_table`).
- **Symptom:** With a copy or view, `TRUNCATE` of a partition waited for a query that had pruned it. With 1,825 partitions, the
  186th concurrent report failed with 53200.
- **Cause:** The check of a candidate locks all partitions of its sources, and the locks lasted until the end of the transaction.
- **Fix:** A query releases those locks if its plan reads no derived table. It considers none if it prunes more partitions than
  twice `max_locks_per_transaction`. A plan that reads one [keeps those of its sources](pruned_partition_stays_locked.md).
- **Test:** `test_reader_does_not_lock_a_pruned_partition` in `tests/derived/test_partition_changes.py`, and
  `test_query_does_not_lock_many_pruned_partitions` in `tests/derived/test_maintenance_locks.py`.
- **Cost:** A query that prunes over 128 partitions reads the tables, unless that setting is raised.
