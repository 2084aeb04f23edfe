# A query of a copy or a view locks the partitions that it has pruned (open)

- **Found by:** Independent testing of 0.3.0.
- **Symptom:** `TRUNCATE` or `DROP` of such a partition waits for the query's transaction. So does `ATTACH PARTITION` if it is the default partition.
- **Cause:** The plan scans the changes of all partitions, and a dropped storage reads as empty. A pruned partition's deletions are needed if its
  stored rows lie outside its current bounds, as after they have moved from the default partition to a new one.
- **Attempt:** The query released each leaf whose bounds had held since the base, judged by the `xmin` of the rows of `pg_inherits`. It passed its
  tests and a stress run, but [gave wrong results](frozen_catalog_releases_default_partition.md), and was reverted.
- **Not tried:** Recording each member's bounds in the state row at each advance. Retiring the dropped storages of sources, whose space every report
  and base would then retain.
- **Test:** `test_no_pruned_partition_stays_locked` in `tests/derived/test_pruned_partition_locks.py`, with expected failures.
