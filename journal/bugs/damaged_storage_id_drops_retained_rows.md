# A damaged storage id made DROP DATABASE erase another database's retained rows

- **Found by:** The independent test of damaged files.
- **Symptom:** After one flipped bit in a table's file on the coordinator, the drop of its database emptied a dropped table that a snapshot retained.
- **Cause:** The files were read without their checksums, and only the ids in other databases' files were spared, which a retired storage lacks.
- **Fix:** A page that fails PostgreSQL's verification names no storage to drop. It still protects one.
- **Test:** `tests/ddl/test_damaged_storage_id.py`.
- **Cost:** The rows of the damaged table stay on the data nodes until `mppctl recover-shard --accept-data-loss` frees them.
