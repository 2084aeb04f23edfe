# A parallel restore omitted unique indexes

- **Found by:** The independent test of clients and connectors.
- **Symptom:** `pg_restore -j4` failed to create indexes of a table that another index turned into a
  heap table.
- **Cause:** No lock was held between the attempts to add a constraint.
- **Fix:** The job locks the table first. Cost: the unique indexes of one table are restored one at a
  time.
- **Test:** `test_parallel_restore_drops_unique_index` in `tests/load/test_parallel_restore.py`.
