# Autovacuum leaked the rows of an orphaned temporary table

- **Found by:** The independent review of the fixes for functions and cleanup. No release has it.
- **Symptom:** Rows of a table that autovacuum dropped during an outage stayed on the data nodes.
- **Cause:** The fix of `temporary_orphan_blocks_heap` frees them at the next drop in that schema, which
  may never come.
- **Fix:** Autovacuum fails during the outage, and tries again later.
- **Test:** `test_autovacuum_keeps_an_orphan_during_an_outage` in `tests/ddl/test_interrupted_drops.py`.
