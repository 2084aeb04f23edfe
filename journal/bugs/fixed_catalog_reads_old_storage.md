# Duplicates committed when a relation was rewritten during an index check

- **Found by:** The independent test of the index check's worker.
- **Symptom:** Beside `VACUUM FULL` of a catalog, or `TRUNCATE` of a table that the index's function reads, a writer without SELECT got XX001 or committed a duplicate. No release has this bug.
- **Cause:** The worker read `pg_class` with a historic snapshot from before its lock was granted, and opened the dropped storage.
- **Fix:** The worker uses ordinary catalog snapshots; only the removed name guard needed a fixed one. If a function catches an interruption, such as
  a lock timeout, the check fails nevertheless.
- **Test:** `test_rewrite_of_a_lookup_table_admits_no_duplicate`, `test_rewrite_of_a_catalog_admits_no_duplicate` and `test_caught_lock_timeout_fails_the_check` in `tests/clients/test_index_check_worker.py`.
  Without the fix, the first commits a duplicate or gets XX001, and the second did not finish.
- **Cost:** None.
