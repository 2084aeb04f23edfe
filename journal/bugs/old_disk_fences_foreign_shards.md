# An old disk made recover-shard fence the shards of a node that was only down

- **Found by:** The independent test of the recovery fixes. No release has the bug.
- **Symptom:** With one node down and another on an old disk, `mpp.lost_shards` gave `old disk` for the down node's shards too.
  The command fenced them without `--force`, and they needed an acceptance even after their node had returned with every commit.
- **Cause:** An unread disk counted as a source of every lost shard, because it may have a replica from before a split. The guard for
  down nodes applies only to the source `none`.
- **Fix:** While a down node may have the shard, that guess is reported as `none`. The node with the old disk stays chosen, so a forced
  recovery still uses its rows.
- **Test:** `tests/replication/test_old_disk_fences_foreign_shards.py`.
- **Cost:** Such a recovery needs `--force`, and can announce a larger loss than it has.
