# A correlated locking subquery returned rows that its statement had changed

- **Found by:** The independent test of rechecks.
- **Symptom:** Without any concurrency, an `UPDATE` or `DELETE` with a correlated `FOR UPDATE` subquery on its own table changed other rows than in PostgreSQL, or stored other values.
- **Cause:** Such a subquery skips the rows that the statement has already changed. Reading ahead ran it for all rows before the first change.
- **Fix:** It counts as an effect, so the statement reads no row ahead. A subquery that runs once, as in a job queue, does not.
- **Limit:** As in PostgreSQL, the result can depend on the order of the rows and of the joins, which may differ from those on a heap.
- **Test:** `tests/writes/test_locking_subquery_of_target.py`.
- **Cost:** Such a statement locks its rows one by one. Not timed.
