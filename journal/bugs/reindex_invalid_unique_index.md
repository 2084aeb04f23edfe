# A half-dropped unique index was not enforced

- **Found by:** The independent test of writes, constraints and DDL.
- **Symptom:** After a cancelled DROP INDEX CONCURRENTLY, duplicates were stored, and REINDEX marked the
  index valid.
- **Cause:** Keys needed `indisvalid` instead of `indisready`, and REINDEX read no row.
- **Fix:** Ready keys are enforced, and REINDEX validates an invalid one in the session's memory.
- **Test:** `tests/ddl/test_implicit_rewrites.py`.
