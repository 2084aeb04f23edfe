# EXPLAIN ANALYZE cannot create an incremental view

- **Found by:** The project's known issues.
- **Symptom:** `EXPLAIN ANALYZE CREATE MATERIALIZED VIEW ... WITH (mpp.incremental)` raises 22023.
- **Cause:** The option was removed only from a statement at the top level.
- **Fix:** It is also found below `EXPLAIN`. The printed plan is the query's, which does not run; the build follows it.
- **Test:** `test_explain_analyze_creates_a_view` in `tests/derived/test_view_ddl.py`.
- **Cost:** None.
