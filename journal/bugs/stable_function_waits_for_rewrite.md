# A query in a STABLE function fails with 40001 after it waits for a rewrite (open)

**Found by** the independent test of the fixes for foreign tables and snapshots.

**Symptom.** At READ COMMITTED, the query fails if it waits for a rewrite of a table, or for the `REFRESH` of a materialized view that it
reads beside another table or a user-defined function. PostgreSQL returns the rows, or none after `ALTER TABLE` or `TRUNCATE`.

**Cause.** The query has its caller's snapshot, which does not see the new storage.

**Fix.** Only for [a query of refreshed materialized views alone](waiting_utility_query_fails.md). Two designs for the rest were rejected after
reading the code, and not built:

- Advancing the caller's snapshot in place is right only if nothing has been read with it or with a copy of it, which no hook shows. A
  mistake would give a total from two snapshots instead of a retryable error.
- A newer snapshot for one scan (`VersionRange::to_snapshot`) suits only materialized views. The binder, its statistics, key reads and the access
  method's scans would each have to keep that snapshot registered.

**Test.** `tests/ddl/test_waiting_utility_queries.py`: `stable_join`, an expected failure.
