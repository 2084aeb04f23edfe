# After a concurrent update, an UPDATE stored NULL or skipped the row

- **Found by:** The independent test of the fixes for locking cursors.
- **Symptom:** `UPDATE t SET total = (SELECT sum(amount) FROM entries WHERE entries.id = t.id)` stored NULL in rows that another transaction had updated
  meanwhile, if `entries` is partitioned by `id`. With the subquery in `WHERE`, `UPDATE` and `DELETE` skipped those rows. Release 0.3.0 has the bug.
- **Cause:** In PostgreSQL 18.6, a recheck shares the statement's pruning state, and so prunes by the statement's current parameter values. A heap's `UPDATE` has just
  evaluated the same row, which hides that. pg_mpp reads rows ahead and locks them in a fixed order, so the values belonged to another row.
- **Fix:** After `ExecutorStart`, the executor's list gets states without run-time pruning. Only rechecks read that list again.
- **Test:** `tests/writes/test_recheck_pruning.py`; 7 of its 28 cases fail without the fix.
- **Cost:** A recheck probes every partition that constants and initial pruning have left. Not timed.
