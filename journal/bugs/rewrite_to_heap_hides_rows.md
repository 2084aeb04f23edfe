# An older snapshot sees a table that has become a heap table as empty

- **Found by:** The independent review of the query fixes.
- **Symptom:** After SET ACCESS METHOD heap, a REPEATABLE READ transaction reads no rows, and gets no 40001.
- **Cause:** PostgreSQL reads the table, and behaves so after each of its own rewrites.
- **Fix:** Open. It would need a record of each conversion, and a check in every scan of a heap table.
- **Test:** The expected failure `test_older_snapshot_does_not_see_a_new_heap_table_as_empty` in
  `tests/test_statement_binding.py`.
