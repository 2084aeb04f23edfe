# A partition's removal that waited for a reader deadlocked because of a view

- **Found by:** The independent test of the fixes for loads and derived tables.
- **Symptom:** `TRUNCATE`, `DROP` or `DETACH` of a partition waited for a reader, which then ran `ATTACH PARTITION`, `ANALYZE` or `LOCK` on
  the parent. One of them failed with 40P01. Without a view, both succeed. The same statements reported `lock_timeout` after two or
  three times its value.
- **Cause:** The subtraction of the rows takes its locks first, so that it blocks no reader, and kept them while PostgreSQL waited for
  the statement's own. A wait that had exceeded `lock_timeout` was followed by the statement's wait for the same table.
- **Fix:** The subtraction and the wait for the statement's locks share a subtransaction. The wait searches for a deadlock every 100 ms,
  so it fails before the other side does. The subtraction is then undone, and repeated after the statement's locks. A timeout on a table that the
  statement needs is reported at once. Both kinds of waits use a quarter of `deadlock_timeout` if that is shorter, and a `statement_timeout` just
  after the end of an interval keeps its message; those two follow from the code, and have no test.
- **Rejected:** Always taking the statement's locks first would block all readers during each subtraction. Only releasing the parent
  would let a waiting `REINDEX` pass and deadlock with `DROP`. Waits of 100 ms for an exclusive lock would starve beside overlapping reports.
- **Wrong guess:** The frequent search alone left `DROP` failing. PostgreSQL fails a process at once if two wait for each other on one table, so the
  removal first releases its weaker locks on the tables that it is about to lock.
- **Test:** `tests/derived/test_waiting_partition_removal.py`.
- **Cost:** After such a conflict the subtraction runs twice, the second time under the exclusive locks. `pg_stat_database` counts a deadlock.
  `log_lock_waits` does not log the first wait.
