# A database without connections failed the start of a promoted standby

- **Found by:** The independent test of the operator's tools.
- **Symptom:** Long after an upgrade from 0.1.0, each `start` of the promoted standby, and each `restore` of its
  backups, failed for a database with `ALLOW_CONNECTIONS false`.
- **Cause:** A standby keeps the marker of 0.1.0, which was taken to mean that every database must be upgraded.
- **Fix:** The update of the extension always skips such a database with a message. Only the upgrade of the stored
  tables, while it is pending, insists on all databases.
- **Test:** `test_closed_database_blocks_restore` in `tests/operations/test_upgrade.py`.
