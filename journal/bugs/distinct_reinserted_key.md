# DISTINCT merged two rows with one primary key

- **Found by:** The independent test of plans and operators.
- **Symptom:** A REPEATABLE READ transaction that had inserted a concurrently deleted key saw both rows,
  but DISTINCT kept one.
- **Cause:** The optimizer relied on the key.
- **Fix:** It gets no unique keys in such a transaction once that has written. Those queries lose join
  removal and cached broadcasts.
- **Test:** `test_snapshot_with_two_rows_of_one_key_keeps_both` in `tests/queries/test_statement_binding.py`.
