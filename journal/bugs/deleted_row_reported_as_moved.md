# READ COMMITTED failed with 40001 on a deleted row, because another row had moved

- **Found by:** The independent test of the core.
- **Symptom:** A locking cursor met a concurrently deleted row after cleanup had removed a later row that changed its
  distribution key. It failed with 40001, where PostgreSQL skips the row. No data was wrong.
- **Cause:** A deletion's stamp does not tell an update from a `DELETE`. Cleanup kept one `removed_move_horizon` for the table and
  shard, and every earlier deletion counted as a possible move, since the opposite error would lose an update.
- **Fix:** Before cleanup removes such versions, it reads their origins with the store's mutex released. The table stores those in an `OriginStamps`
  until no snapshot precedes them, and only those rows count as moved.
- **First fix:** It kept up to 1 MB of origins in memory, so the horizon still applied after a restart, copy or split. That remains for cluster version 6, and for a segment whose origins cannot be read.
- **Rejected:** Keeping the moved versions would retain them without limit beside a named snapshot. One record of all origins would be rewritten in each round, so each round
  adds its own, and sets of similar sizes are united.
- **Same symptom:** A split [reported all deleted versions as moved](split_reports_deleted_row_as_moved.md).
- **Test:** `tests/writes/test_removed_moves.py`, of which one is seeded.
- **Cost:** Cleanup reads two columns of the moved rows that it removes beside an older snapshot. The node keeps about 2 bytes for each of them that was updated before its move.
