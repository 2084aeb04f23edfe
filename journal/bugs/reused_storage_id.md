# DROP DATABASE emptied the tables of another database

- **Found by:** The independent test of the coordinator and its standby.
- **Symptom:** After a crash during a migration, new tables had the storage ids of orphaned files.
- **Cause:** The id reached the file before its transaction id was durable.
- **Fix:** `allocate_storage_id` makes the id unique first. `DROP DATABASE` skips ids that another
  database's files have, for orphans of release 0.2.0; it now reads the one-page files of all
  databases.
- **Test:** `tests/transactions/test_transaction_ids.py`.
