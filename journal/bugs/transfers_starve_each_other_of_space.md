# Concurrent copies and splits starved each other of disk space

- **Found by:** The independent test of the operator's tools (`rejoin_on_full_disk`, `resize_on_full_disks`).
- **Symptom:** With room for 1.2 shards, a returning node never caught up and stayed full, and a cluster could not grow. `rebalance` did not
  time out. If a new node's disk filled, `resize` reported a balanced cluster with that node empty.
- **Cause:** Two jobs shared the free space and both failed, and a failed copy kept its staged files. The plan drops a node whose copies keep
  failing, which changed the counts that `mppctl` takes for progress, and the summary compared only with that plan.
- **Fix:** Jobs write to one node together only if all fit, and a split starts only with room for its shard. A copy that fills the disk discards its
  files. Only new counts are progress. A running node whose copies keep failing makes the cluster unbalanced.
- **Tests:** `tests/storage/test_scarce_space.py`, `SplitsRunTogetherOnlyIfTheDiskHasRoomForAll`, `NodeWithoutRoomForItsShareIsNeverBalanced`.
- **Cost:** A node with less room than two shards catches up one shard at a time, even if it lacks few files.
