# A cursor over UNION ALL with a subquery column crashes the coordinator

- **Found by:** The review of `cursor_keeps_setting`, whose fix caused it; in no release.
- **Symptom:** The first partial fetch crashes, or raises 42846.
- **Cause:** The engine's value is an existing column of its branch, but the other branches got a new column for it.
- **Fix:** The operand is the union's existing column.
- **Test:** `test_cursor_follows_changed_settings` in `tests/test_cursor_settings.py`.
