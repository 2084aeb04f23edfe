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
- **Remaining cases:** A filter, a policy or a column with a subquery is still computed in advance. The fetch after a
  change raises 55000; see [setting-guard.md](../setting-guard.md).
- **Tried and undone:** The engine returned such a column and its operands, and PostgreSQL computed it again after a
  setting had changed. That gave new wrong values below sorts and windows and for uncorrelated subqueries, a crash for
  UNION ALL, and one scan for each row in loops that set anything. Running the column's plan from the first row on kept
  uncorrelated results exact, but took over 10 s instead of 0.1 s without any SET.
- **Test:** `tests/queries/test_cursor_settings.py`.
