# An UPDATE looked up a key that was evaluated too early

- **Found by:** The independent test of clients and SQL.
- **Symptom:** `UPDATE t SET ... WHERE id = current_setting('app.id')::int` changed the row of the old setting, if a
  BEFORE STATEMENT trigger or an earlier part of the statement had changed it.
- **Cause:** The lookup by key evaluated its stable expression before the executor ran.
- **Fix:** It evaluates the key when the first row is requested.
- **Test:** `tests/writes/test_row_read_ahead.py`.
