# A repeated DROP DATABASE left the rows on the nodes

- **Found by:** The independent history check.
- **Symptom:** If a node was lost during `DROP DATABASE`, its successful repetition freed nothing.
- **Cause:** PostgreSQL removes the files that name the storages before the commit.
- **Fix:** The ids are first stored in `mpp_dropped_databases`, and a repetition adds them. That file
  does not reach the standby.
- **Test:** `test_drop_database_leak` in `tests/ddl/test_interrupted_drops.py`.
