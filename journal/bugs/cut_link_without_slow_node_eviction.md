# With `mpp.slow_flush_latency = 0`, a cut link stopped writes until its repair

**Found by.** The review of the fix for `cut_link_without_spare_node`.

**Symptom.** A partitioned node kept its leaderships, so statements that route rows between all leaders failed.

**Cause.** The value that keeps slow nodes turned off all evictions.

**Fix.** It only keeps a node from counting as slow.

**Test.** `ZeroSlowFlushLatencyEvictsOnlyPartitionedNodes` in `src/engine/control/shard_controller_test.cc`.
