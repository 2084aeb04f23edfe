# A recheck read the correlated CTE of another row

- **Found by:** The independent test of [the fix for pruning in rechecks](recheck_prunes_wrong_partition.md).
- **Symptom:** An `UPDATE`, `DELETE` or locking query had a correlated subquery with a recursive, materialized or twice used CTE. For a row that another
  transaction had updated meanwhile, it used the subquery's result for a different row. A `DELETE` thus removed rows that did not match. Release 0.3.0 has the bug.
- **Cause:** PostgreSQL's recheck reads the CTE's rows from the statement's own store. On a heap those belong to the rechecked row, but here later rows had been read ahead.
- **First fix:** Such a statement read no row ahead. The independent test of rechecks showed that a sort or a hash join still does, where a heap uses its index.
  The statement also lost its lock order and its key order, and got deadlocks and 23505.
- **Fix:** A recheck [shares only what cannot depend on the row](recheck_shares_statement_state.md), and so computes a correlated CTE itself. The first fix is undone.
- **Test:** `test_recheck_of_correlated_cte.py`, `test_recheck_cte_below_sort_or_hash.py` and `test_correlated_cte_loses_row_order.py` in `tests/writes/`.
- **Cost:** One more run of the CTE for each recheck. Not timed.
