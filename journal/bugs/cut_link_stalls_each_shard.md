# With two nodes, a cut link stalled the writers once for each shard

- **Found by:** The independent check of recorded histories.
- **Symptom:** Packets from one of two data nodes to the other were dropped. Three sessions that
  updated single rows stalled for 16 s and 21 s in two runs, in steps of 5 s.
- **Cause:** A missed vote removes one replica. It applies to the link's other shards only after the
  node's eviction, which two nodes do not allow.
- **Fix:** With two nodes, the first missed vote of a confirmed partition removes all replicas of the
  avoided node. The same sessions stalled for 6 s in two runs. Shards that nobody writes now also have one
  copy until the link is repaired, as they do while a node is down.
- **Test:** `OneMissingVoteAppliesToAllShardsOfTwoPartitionedNodes` in
  `src/engine/control/shard_controller_test.cc`.
