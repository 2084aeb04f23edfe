# A cursor keeps a setting's value from its first fetch

- **Found by:** The independent test of clients.
- **Symptom:** After a SET, the later rows of a cursor have the old result of `current_setting()`.
- **Cause:** Stable expressions are evaluated once, as PostgreSQL itself does for an index condition.
- **Fix:** Open. Evaluating each fetched row anew would take every cursor with a time zone or a setting off
  the data nodes.
- **Test:** The expected failure `test_cursor_follows_a_changed_setting` in `tests/test_statement_binding.py`.
