# A recheck read the correlated CTE of another row

- **Found by:** The independent test of [the fix for pruning in rechecks](recheck_prunes_wrong_partition.md).
- **Symptom:** An `UPDATE`, `DELETE` or locking query had a correlated subquery with a recursive, materialized or twice used CTE. For a row that another
  transaction had updated meanwhile, it used the subquery's result for a different row. A `DELETE` thus removed rows that did not match. Release 0.3.0 has the bug.
- **Cause:** PostgreSQL's recheck reads the CTE's rows from the statement's own store. On a heap those belong to the rechecked row, but here later rows had been read ahead.
- **Fix:** A CTE with outer parameters counts as an effect in such a statement, which then reads no row ahead.
- **Test:** `tests/writes/test_recheck_of_correlated_cte.py`.
- **Cost:** Such a statement locks its rows one by one, like one with a volatile condition, and shares [its](volatile_condition_lock_order.md) [limits](unpredictable_key_chain.md). Not timed.
