# DROP DATABASE leaked an orphaned temporary table

- **Found by:** A review of the removal of temporary tables.
- **Symptom:** After a crash of the coordinator, `DROP DATABASE` left the rows of its temporary tables on the data nodes, unless
  autovacuum had dropped those first.
- **Cause:** The storage id of such a table is only in its database's catalog, which `DROP DATABASE` did not read.
- **Fix:** It reads the pages of that database's `pg_seclabel`, as `CREATE DATABASE` reads those of its template's `pg_class`. That also
  covers the orphans of earlier releases and of a promoted standby, which a marker file would not. A damaged or locked catalog is
  logged, and does not prevent the drop.
- **Repair:** `mppctl recover-shard --accept-data-loss` frees the rows that no table owns, also if no shard is lost.
- **Test:** `test_dropped_database_frees_an_orphaned_temporary_table` in `tests/ddl/test_interrupted_drops.py`.
- **Cost:** `DROP DATABASE` reads two catalogs.
