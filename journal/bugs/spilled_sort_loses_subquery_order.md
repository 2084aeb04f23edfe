# A sort on the coordinator lost the order of a subquery

- **Found by:** The independent check of promises.
- **Symptom:** `DISTINCT ON` or a list aggregate over a sorted subquery returned an old row as the latest, if
  PostgreSQL's executor ran that step. `string_agg` over `ORDER BY id`, grouped by another key, failed on 60 rows.
- **Cause:** PostgreSQL's planner knows nothing about a placeholder, so it sorted where it does not for heap tables.
  Neither its quicksort nor its merge of runs is stable.
- **Tried:** Path keys for the ORDER BY of the placeholder's query. The reproduction still sorted, because the split
  puts the sorted subquery one level below that query. Path keys would also have to imitate constant keys and join
  equalities, and cannot help where PostgreSQL keeps the order only because its statistics make it hash.
- **Fix:** `stabilize_sorts` gives each sort of ordered rows its input's row number as the last key. The numbering and
  the projection took 0.3 s of 1.5 s for a million rows, in one EXPLAIN ANALYZE on a busy machine. In the engine,
  `DISTINCT ON` breaks the ties of any ORDER BY by the order of its input.
- **Test:** `test_spilled_sort_keeps_the_order_of_a_subquery` and `test_grouping_by_another_key_keeps_the_order_of_a_subquery`
  in `tests/queries/test_implied_orders.py`. A subquery with its own WITH is not among them: plain PostgreSQL loses its order.
