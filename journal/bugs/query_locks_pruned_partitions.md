# A query that read a copy or a view locked the partitions that it had pruned

- **Found by:** Independent testing of 0.3.0.
- **Symptom:** `TRUNCATE` of a partition waited for the transaction of a query that had pruned it, even if the copy was another table's.
- **Cause:** The plan scans the changes of all partitions, and a dropped storage reads as empty, so the locks were kept.
- **Fix:** The filter that prunes a partition also rejects its stored and its changed rows, provided that its bounds have held since the base.
  The query releases such leaves. It keeps those attached after the base, and the default partition beside them, whose old rows may be in their range.
  It also keeps partitioned ones, so that no scanned table can be dropped.
- **Rejected:** Retiring each dropped storage of a source would need no such condition, but every report and base would retain its space.
- **Test:** `tests/derived/test_pruned_partition_locks.py`. [The remaining locks](pruned_partition_stays_locked.md) are a known issue.
- **Cost:** One catalog scan for each partitioned table of such a query.
