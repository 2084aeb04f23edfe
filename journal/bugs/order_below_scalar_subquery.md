# A subquery in the select list lost the order of a window or of UNION ALL

- **Found by:** The independent review of the query fixes.
- **Symptom:** With LIMIT, a query over `row_number() OVER ()` or over a UNION ALL of VALUES returned other
  rows than PostgreSQL.
- **Cause:** Neither had sort keys for its order, which the subquery's join then lost.
- **Fix:** A window without keys numbers its rows or passes on its input's order, and a branch with VALUES
  or a PostgreSQL source makes a UNION ALL ordered.
- **Test:** `test_subquery_in_the_select_list_keeps_the_order_of_windows_and_unions` in
  `tests/queries/test_implied_orders.py`.
