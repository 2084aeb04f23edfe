# An eviction left shards with one copy

**Found by.** The manual admitted it for a slow node; the independent test of network faults found
it for a cut link (`cut_link_then_lost_disk`).

**Symptom.** After a node had been evicted, one lost disk took acknowledged commits, also of shards
that no fault had touched.

**Cause.** An eviction removed all replicas of the node at once, and others were made only after
`mpp.repair_delay`.

**Fix.** A slow node gives up its leaderships, and its shards are moved as in a drain: a replica is
removed when its replacement is listed. A partitioned node gives up its leaderships, and loses only
the replicas whose leader it has failed to reach in a commit. The cost: commits wait for a slow node
until its shards are copied, or for as long as it is slow if no other node can take them, and the
first commit across each cut link waits for `mpp.peer_timeout`.

**Test.** `SlowNodesAreReplacedUntilTheyRecover`, `SlowNodeKeepsTheReplicasThatNoOtherNodeCanTake`
and `PartitionedNodesAreEvictedTogetherAndReturnSoon` in
`src/engine/control/shard_controller_test.cc`.
