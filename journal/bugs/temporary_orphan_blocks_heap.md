# An orphaned temporary table blocked temporary heap tables

- **Found by:** The independent history check.
- **Symptom:** While a node was down, `CREATE TEMP TABLE ... USING heap` failed with 08006.
- **Cause:** PostgreSQL first drops the orphans of the session's schema, which needed all shards.
- **Fix:** During an outage, an orphan's storage id goes to a list of its schema. The next drop of a
  temporary distributed table in that schema frees it.
- **Test:** `test_temporary_orphan_blocks_heap` in `tests/ddl/test_interrupted_drops.py`.
