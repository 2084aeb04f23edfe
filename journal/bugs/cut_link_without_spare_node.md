# Without a spare node, a cut link stopped writes until its repair

**Found by.** The independent test of client histories under faults.

**Symptom.** With no more running data nodes than copies, one cut link failed every `INSERT ... SELECT` that routes rows,
for as long as it lasted. With three nodes, most single-row writes also stalled or failed.

**Cause.** An eviction needed more usable nodes than copies. Those statements fail before their commit, so no missed vote
moved a leadership either.

**Fix.** Only the eviction of a slow node, whose replicas move, needs a spare node. A partitioned node is evicted
whenever each of its shards has another replica that answers. It keeps its replicas until it misses a vote.

**Test.** `PartitionedNodeLosesItsLeadershipsWithoutASpareNode` in `src/engine/control/shard_controller_test.cc`.
