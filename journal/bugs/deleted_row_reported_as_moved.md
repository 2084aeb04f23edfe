# READ COMMITTED fails with 40001 on a deleted row, because another row has moved (open)

- **Found by:** The independent test of the core.
- **Symptom:** A locking cursor meets a concurrently deleted row after cleanup has removed a later row that changed its
  distribution key. It fails with 40001, where PostgreSQL skips the row. No data is wrong.
- **Cause:** A deletion's stamp does not tell an update from a `DELETE`. Cleanup keeps one `removed_move_horizon` for the table and
  shard, and every earlier deletion counts as a possible move, since the opposite error would lose an update.
- **Not tried:** Keeping moved versions until the oldest snapshot sees their deletion would retain them without limit beside a named
  snapshot. Storing their origins needs a new field of the table's record, and reads during cleanup.
- **Test:** `tests/writes/test_removed_moves.py`, an expected failure.
