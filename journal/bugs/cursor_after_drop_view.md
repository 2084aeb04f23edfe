# A cursor failed after its view was dropped

- **Found by:** The independent test of clients. No release has it.
- **Symptom:** `DECLARE`, `DROP VIEW` and `FETCH` raised XX000.
- **Cause:** The first fetch opens each relation of the statement, to find security barriers.
- **Fix:** A missing relation counts as a barrier.
- **Test:** `test_cursor_outlives_its_view` in `tests/queries/test_statement_binding.py`.
