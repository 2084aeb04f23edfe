# A cursor failed after its view was dropped

- **Found by:** The independent test of clients. No release has it.
- **Symptom:** `DECLARE`, `DROP VIEW` and `FETCH` raised XX000.
- **Cause:** The first fetch opens each relation of the statement, to find security barriers.
- **Fix:** A missing relation counts as a barrier.
- **Not changed:** `cursor_keeps_setting`, of the same test: a cursor keeps the value that `current_setting()`
  had at its first fetch. PostgreSQL allows one evaluation of a stable function in a statement, and
  does so itself for an index condition. Evaluating each fetched row anew would take every cursor with a
  time zone or a setting off the data nodes.
- **Test:** `test_cursor_outlives_its_view` in `tests/test_statement_binding.py`.
