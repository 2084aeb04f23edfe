# A query keeps the lock of a pruned partition that is new or partitioned (open)

- **Found by:** The fix of [the other pruned partitions](query_locks_pruned_partitions.md).
- **Symptom:** DDL on such a partition waits for the transaction of a query that has read a copy or a view. It deadlocks if that transaction then
  locks the parent.
- **Cause:** Until the next advance, the stored rows of a new partition, or of the default partition beside it, may lie outside its bounds. Their
  deletions are then needed for a right result, and a dropped storage reads as empty. The lock of a partitioned table keeps its scanned leaves in the catalog.
- **Fix:** None. Releasing the first kind would allow wrong results, unless dropped storages were retired; that was rejected for its disk space, without a
  prototype. Releasing the second was not tried: `EXPLAIN ANALYZE` reads the names of the leaves after the execution.
- **Test:** `test_no_pruned_partition_stays_locked` in `tests/derived/test_pruned_partition_locks.py`, with expected failures.
