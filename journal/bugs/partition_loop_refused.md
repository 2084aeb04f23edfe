# Partitions cannot be added in a loop over their table

- **Found by:** The independent test of clients.
- **Symptom:** `CREATE TABLE ... PARTITION OF`, ATTACH and DETACH fail with 55006 while a cursor or a PL/pgSQL
  loop of the session reads the partitioned table.
- **Cause:** The scan kept the partitioned tables open, which PostgreSQL's executor does not.
- **Fix:** It keeps only the leaves open. The scan binds at its first fetch, when the partitions and bounds may
  have changed, so the plan lists the leaves of each table. If the transaction has written since the scan
  started, the binder reads that list and prunes nothing more. A repetition by PostgreSQL's executor is then
  planned without pruning. For a partition that is detached, see `cursor_reads_detached_partition`.
- **Test:** `tests/queries/test_cursor_partitions.py`.
