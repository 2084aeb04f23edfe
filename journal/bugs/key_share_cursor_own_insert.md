# A cursor got a cached row that its snapshot did not see

- **Found by:** The follow-up of SQL leads.
- **Symptom:** FETCH failed with "attempted to lock invisible tuple".
- **Cause:** The cache of locked keys ignored the snapshot.
- **Fix:** An entry is used only if the snapshot sees its creation.
- **Test:** `tests/queries/sql_cases/key_share_cursor_own_insert.sql`.
