# An upsert into a table with two keys kept later rows

- **Found by:** The independent review of the fixes for writes.
- **Symptom:** `ON CONFLICT DO NOTHING` from UNION ALL or a window kept other rows than PostgreSQL.
- **Cause:** The source was sorted by the first key, which keeps its order only among rows that share
  that key.
- **Fix:** With several arbiters, the coordinator keeps the source's order.
- **Test:** `test_first_row_of_a_window_partition_wins_in_the_second_key` in
  `tests/writes/test_row_read_ahead.py`.
