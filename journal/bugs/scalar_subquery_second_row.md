# A scalar subquery with two rows had no error below a LIMIT

- **Found by:** The independent test of clients.
- **Symptom:** `SELECT amount * (SELECT rate FROM rates ...) FROM orders LIMIT 10` used either of two rates,
  where PostgreSQL raises 21000. `INSERT ... SELECT` stored the results.
- **Cause:** The join emitted the first matches of a batch before it looked for second ones, and the limit
  then ended the pipeline.
- **Fix:** It emits a batch after all its candidates. A join that spills in several chunks keeps its output
  in a file until the last one.
- **Test:** `tests/queries/test_scalar_subqueries.py`.
