# A large PostgreSQL source lost its order

- **Found by:** The independent test of plans and operators. `union_all_coordinator_sorted_branch` is
  the same bug.
- **Symptom:** With a subquery in the select list, or in UNION ALL, the rows of a view that the
  coordinator sorts came in any order.
- **Cause:** Only sources with an estimated 10,000 rows or fewer were numbered, and none counted as
  sorted.
- **Fix:** Every source is numbered where its order can show, and a sorted one always. The coordinator
  then buffers those rows, and sorts the result.
- **Test:** `test_large_source_keeps_its_order` in `tests/queries/test_implied_orders.py`.
