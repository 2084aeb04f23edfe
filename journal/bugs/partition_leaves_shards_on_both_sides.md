# A partition among the data nodes left shards on both sides

**Found by.** The test of a partition in `tests/history/test_machine_history.py`, in 2 of 12 runs.

**Symptom.** An UPDATE committed during the partition, and every later join failed with 08006 until
the partition ended.

**Cause.** An idle cluster is probed every 2 s. The followers of both sides missed their votes up to
150 ms before the probes showed the partition, so each leader kept its shard and lost the followers
of the other side.

**Fix.** A missing vote starts probes at once, and reaches the controller only after three rounds of
them, or 2 s. The leaders on the avoided side are then replaced instead. The cost is about 0.6 s
more for a commit that waits for such a removal.

**Test.** `test_cluster_continues_on_one_side_of_a_partition_among_the_data_nodes`.
