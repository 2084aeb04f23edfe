# A stable function reordered the rows of a window

- **Found by:** The independent check of promises.
- **Symptom:** The running balances of equal charges left a STABLE function in the order of their values, so that
  LIMIT selected other rows than in PostgreSQL.
- **Cause:** `define_loop_order` broke the ties of a window's input by the result columns.
- **Fix:** The last key is the window's row number. The window's own ties are now also broken by aggregates, which
  `list_read_columns` omitted; that showed only for grouping sets, whose groups can have equal keys.
- **Test:** `test_function_returns_peers_in_the_order_of_their_window` and
  `test_stable_function_orders_groups_with_equal_keys_by_their_aggregates` in `tests/queries/test_implied_orders.py`.
