# An upsert took its own new rows for existing ones

- **Found by:** The independent test of writes, constraints and DDL. Also reported as
  `upsert_frees_second_key`.
- **Symptom:** After a duplicate key in one shard, rows were stored without RETURNING, triggers or
  foreign key checks, or the statement failed with 21000.
- **Cause:** All rows were looked up again, although the other shards had stored theirs. `SET c =
  excluded.c` also counted as no change outside the arbiter.
- **Fix:** Only the rows without a locator are looked up again, and such an assignment counts as a
  change. Early insertion stays, since removing it costs a round trip per row.
- **Test:** `tests/writes/test_row_read_ahead.py`, `tests/queries/sql_cases/upsert_frees_second_key.sql`.
