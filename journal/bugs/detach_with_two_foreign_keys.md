# DETACH PARTITION failed for a table with two referencing tables

- **Found by:** Random transactions of writes and DDL, compared with heap tables.
- **Symptom:** XX000, "could not find tuple for parent of relation".
- **Cause:** PostgreSQL deletes the partition's row in `pg_inherits`, and relies on still seeing it while it
  runs a query for each foreign key. Planning a distributed query commits a subtransaction, which starts
  a new command and so made the deletion visible.
- **Fix:** In that command, a subtransaction that has written nothing ends with a rollback that keeps its locks.
- **Test:** `tests/replication/test_network_partitions.py`.
