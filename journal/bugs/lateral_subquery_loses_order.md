# A sorted LATERAL subquery loses its order

- **Found by:** The independent test of clients.
- **Symptom:** `array_agg`, `LIMIT 1` or `ON CONFLICT DO NOTHING` above such a subquery gets the matches of one row in
  another order than in PostgreSQL, whose only plan is a nested loop.
- **Cause:** Decorrelation makes the subquery a hash join, after which only the order of the left input was restored.
- **Fix:** The binder sorts the join by the left input's order, by the left columns that the subquery and the select list
  read, and by the subquery's keys. The optimizer drops that sort if nothing reads the order.
- **Rejected:** Numbering the left rows, which would also separate rows that are equal in those columns. That window
  would keep the join conditions of WHERE out of the left input.
- **Cost:** A sort of the result, if the query has no grouping or ORDER BY of its own. A LIMIT then waits for the whole
  join: 6.9 s instead of 0.01 s for 2 billion pairs.
- **Test:** `test_matches_keep_the_order_of_a_lateral_subquery` in `tests/queries/test_implied_orders.py`.
