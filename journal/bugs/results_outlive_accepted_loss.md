# Results from before an accepted loss were used after it

- **Found by:** The independent test of procedures (`recovered_shard_keeps_derived_rows`, `recovered_shard_keeps_cached_broadcast`).
- **Symptom:** After `recover-shard --accept-data-loss` and a reload, views and copies counted rows twice, and a join returned the lost
  values from a cached broadcast.
- **Cause:** No deletion marks a lost row, and a recovered shard assigns its row ids again.
- **Fix:** Each fence stores the id of an empty transaction in the shard map. A derived table whose base does not see it is rebuilt,
  a change feed from such a snapshot fails with 55000, and the id is part of the keys of cached broadcasts and filters. A counter in each state row and snapshot was the alternative;
  the id needs no further stored field, and is also right for a snapshot that is retained after the fence but was taken before it.
- **Kept:** Past reads and clones of an earlier snapshot. They show the remaining rows, and can restore a table whose rewrite was lost.
- **Test:** `tests/replication/test_accepted_losses.py`.
- **Cost:** Every copy and view is rebuilt after an acceptance. The field needs cluster version 7, so a fence during a rolling upgrade
  is not recorded; the end of that upgrade rebuilds all derived tables anyway.
