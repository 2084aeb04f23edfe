# Any role could prevent the rebuild of a copy or view

- **Found by:** The independent test of access rules (`dependency_blocks_rebuild`, `size_query_cancels_builds`).
- **Symptom:** A temporary view with a storage table's OID as a `regclass` constant made each build fail with 2BP01. A periodic
  `pg_table_size()` over `pg_class` canceled each long background build.
- **Cause:** A build first dropped the old storage table, with `RESTRICT`, and so held its exclusive lock throughout. The launcher
  cancels a task for any statement that waits for its lock.
- **Fix:** A build fills a new table. A worker drops the old one in a later transaction, and a manual build at its end. If another
  object depends on it, it is emptied instead, since `CASCADE` would drop a user's object.
- **Test:** `test_dependent_object_prevents_no_build` and `test_size_query_does_not_wait_for_a_build` in
  `tests/derived/test_maintenance_delays.py`.
- **Cost:** An empty table stays for as long as its dependent object.
