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
- **Cost:** After a change of a setting that the column may read, up to one scan for each row.
- **Open:** A whole column keeps its settings if it has an uncorrelated subquery that may read one, or both a subquery and
  a volatile or set-returning function. PostgreSQL keeps only the subquery's result.
- **Tried:** Running such a column again gave the subquery the new settings, a new wrong value. Running its plan from the
  first row until all subplans had started was exact, but moved ordinary reports to the coordinator without any SET:
  over 10 s instead of 0.1 s. The old settings cannot be restored, because a custom one cannot become undefined again.
- **Also open:** The column's plan checks the table privileges again, so a fetch after both a REVOKE and a changed
  setting raises 42501. Skipping that check is unsafe, because the plan may inline a function that was replaced since.
- **Test:** `tests/test_cursor_settings.py`, with the expected failures of
  `test_uncorrelated_subquery_keeps_its_first_result` and `test_subquery_of_a_cursor_keeps_a_revoked_privilege`.
