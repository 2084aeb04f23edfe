# A recovered shard kept the rows of a dropped table

- **Found by:** The independent test of leads (`recovered_shard_keeps_dropped_table`).
- **Symptom:** The table's files stayed on all replicas after `recover-shard --accept-data-loss`, and no statement could free them.
- **Cause:** The drop was one of the lost commits.
- **Fix:** The command lists the storages of all databases, and retires those that neither a catalog nor a file of the coordinator has,
  and whose creators ended before the listing. They are retired, not removed, because a snapshot may still read them. If any database
  cannot be listed, nothing is dropped, and the command says so.
- **Test:** `test_only_the_dropped_tables_are_freed` in `tests/replication/test_accepted_losses.py`.
- **Cost:** A new internal function. A storage that was already retired stays until the snapshots from before the command have ended.
