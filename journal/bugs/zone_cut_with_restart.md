# A restart during a partition between zones left shards on both sides

**Found by.** The independent test of client histories under faults, in 2 of about 50 partitions with a restart.

**Symptom.** Every join that repartitions rows failed with 08006 until the partition ended.

**Cause.** The restart changed the side that reads avoid. A node of the other side was still evicted when
the votes were missed, so it could not take over. Its replicas were removed instead, while the other node
of its side did take over.

**Fix.** Only the current verdict on the partition decides which of the two replicas stays.

**Test.** `ShardsStayOnOneSideWhenTheAvoidedSideOfAPartitionChanges` in `shard_controller_test.cc`. The cause
was taken from the log; the original race is too rare to show that it has no other.
