# A cursor keeps a setting's value from its first fetch

- **Found by:** The independent test of clients.
- **Symptom:** After a SET, the later rows of a cursor have the old result of `current_setting()`, or of a
  cast that reads `TimeZone`.
- **Cause:** The engine computes the select list ahead of the fetches, and folds stable expressions once.
- **Fix:** If the first fetch of a portal has a row limit, the scan rewrites its query: the engine returns the
  operands of the stable result columns, also through views, CTEs and UNION ALL, and the session evaluates
  those columns for each fetched row. Joins, filters and aggregates stay on the nodes, and a statement that
  is read whole is unchanged. `docs/sql.md` lists what is still computed in advance.
- **Rejected:** Splitting the plan of a `DECLARE` at planning time misses JDBC's portals, whose plans look like
  any other, and moves the join of a view to the coordinator. Restarting after a SET cannot tell which rows
  were returned, because their values change. PostgreSQL has no cheap test for a changed setting either.
- **Also fixed:** `FETCH 0` declared that all rows would be read, so the next fetch could raise the error of
  a later row.
- **Subqueries:** Deferring a correlated subquery would run it on the coordinator for each row of every such cursor.
  The engine therefore returns both the column and its operands. Each fetch compares the role and the session's
  settings with those of the first. Only if they differ does PostgreSQL compute the column from the operands.
- **Uncorrelated subqueries:** PostgreSQL keeps their first result, so a first version that ran the whole column again
  after each change had new wrong values. If such a subquery may read a setting, the column's plan now runs from the first
  row until all its subplans have started, and lasts as long as the cursor. Restoring the old settings later was
  rejected: a custom setting cannot become undefined again.
- **Cost:** After a change, up to one scan for each row. The subquery of the last item runs once more, on the coordinator.
- **Test:** `tests/test_cursor_settings.py`.
