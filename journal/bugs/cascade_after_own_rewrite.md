# A cascade after a rewrite deleted a later row

- **Found by:** The independent review of the fixes for writes.
- **Symptom:** At REPEATABLE READ, after the transaction had added a unique key, `ON DELETE CASCADE`
  deleted a row that its snapshot did not see.
- **Cause:** The rewritten rows count as the transaction's own for the cascade's crosscheck snapshot.
- **Fix:** The cascade fails with 40001, as in PostgreSQL.
- **Test:** `test_cascade_keeps_a_later_row_after_a_rewrite` in `tests/ddl/test_implicit_rewrites.py`.
