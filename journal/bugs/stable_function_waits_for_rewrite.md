# A query in a STABLE function fails with 40001 after it waits for a rewrite (open)

**Found by** the independent test of the fixes for foreign tables and snapshots.

**Symptom.** At READ COMMITTED, the query fails if it waits for a rewrite or `REFRESH`. So does a utility statement that has already run a query, as in an argument of `EXECUTE` or an event trigger.
PostgreSQL returns the rows, or none after `ALTER TABLE` or `TRUNCATE`.

**Cause.** The query has its caller's snapshot, which does not see the new storage.

**Fix.** None. Giving the latest snapshot to a query that reads only rewritten materialized views passed the test, and was reverted: a tester
saw a later `REFRESH ... CONCURRENTLY` within one statement (`tests/ddl/test_stable_function_reads_later_refresh.py`). Two more designs were rejected after
reading the code, and not built:

- Advancing the caller's snapshot in place is right only if nothing has been read with it or with a copy of it, which no hook shows. A
  mistake would give a total from two snapshots instead of a retryable error.
- A newer snapshot for one scan (`VersionRange::to_snapshot`) suits only materialized views. The binder, its statistics, key reads and the access
  method's scans would each have to keep that snapshot registered.

**Test.** `tests/ddl/test_waiting_utility_queries.py`: `stable_function` and `stable_join`, expected failures.
