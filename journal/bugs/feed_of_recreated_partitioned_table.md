# The change scan of a new parent had only insertions

**Found by.** The independent test of time travel, and the code review. Cases: `feed_of_recreated_partitioned_table`,
`change_scan_of_replaced_parent`.

**Symptom.** After a partitioned table was dropped and created again, or its partitions moved to a new parent, a consumer's copy kept the
old rows.

**Cause.** Only the leaves' storages were compared with the snapshot. Past reads had their own test, which refused every parent without past
partitions.

**Fix.** Both use `PastTable`. A snapshot lists a parent without partitions as its own child, and a parent that it lacks raises 55000. That
includes a new parent that is still empty: a consumer would otherwise renew its snapshot and keep the old rows.

**Test.** `tests/transactions/test_past_tables.py`: `other_table_or_columns_have_no_history`; `test_random_table_history.py`.

**Cost.** 8 bytes in the list of snapshots for each empty parent. Release 0.3.0 ignores them.
