# A query that read one table's copy locked the pruned partitions of another

- **Found by:** Independent testing of 0.3.0.
- **Symptom:** `TRUNCATE` of a partition waited for the transaction of a query that had pruned it, and had read a copy of another table.
- **Cause:** The check of the candidates locks all partitions of their sources. They were released only if the plan read no derived table.
- **Fix:** The query keeps only those of the sources of the derived tables that it reads. [That rest is open](pruned_partition_stays_locked.md).
- **Test:** `test_query_of_another_derived_table_releases_the_partitions` in `tests/derived/test_pruned_partition_locks.py`.
