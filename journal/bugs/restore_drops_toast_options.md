# `pg_restore` dropped the `toast.*` options of a heap table

- **Found by:** A review of the restore's conversions, and then a test.
- **Symptom:** A heap table with `toast.autovacuum_enabled = off` was restored without that option. No row was affected.
- **Cause:** The restore creates a distributed table first, which has no TOAST table to store the options, and converts it at its label `local`.
- **Fix:** The session keeps the options of the `CREATE` statement, and sets them after the conversion.
- **Not covered:** With `--jobs`, a constraint of a plain PostgreSQL's dump converts its table in another session, after a warning. A clone is distributed, and so is its source:
  neither has such options.
- **Test:** `test_restored_heap_tables_keep_toast_options` in `tests/queries/test_table_tools.py`.
- **Cost:** None.
