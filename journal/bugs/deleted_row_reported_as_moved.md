# READ COMMITTED failed with 40001 on a deleted row, because another row had moved

- **Found by:** The independent test of the core.
- **Symptom:** A locking cursor met a concurrently deleted row after cleanup had removed a later row that changed its
  distribution key. It failed with 40001, where PostgreSQL skips the row. No data was wrong.
- **Cause:** A deletion's stamp does not tell an update from a `DELETE`. Cleanup kept one `removed_move_horizon` for the table and
  shard, and every earlier deletion counted as a possible move, since the opposite error would lose an update.
- **Fix:** Before cleanup removes such versions, it reads their origins with the store's mutex released. The table keeps those in memory
  until no snapshot precedes them, and only those rows count as moved.
- **Limit:** The durable horizon applies as before to a statement that spans a restart of the node, a copy or a split of the shard, or more
  than 1 MB of origins, which is about 500,000 rows that were updated and then moved.
- **Rejected:** Keeping the moved versions would retain them without limit beside a named snapshot. Storing the origins would rewrite a growing
  record in each round.
- **Test:** `tests/writes/test_removed_moves.py`, of which one is seeded. The one with a restart is an expected failure.
- **Cost:** Cleanup reads two columns of the moved rows that it removes beside an older snapshot.
