# A node that restarted with a full disk never rejoined

**Found by.** The independent test of the data nodes.

**Symptom.** DROP TABLE freed nothing on that node, and the cluster stayed at one copy.

**Cause.** The controller started no copy to a node without free space, even of an empty shard, and
the stale files were kept until that copy existed.

**Fix.** A copy starts if the old replica and the free space together cover the source. A copy that
runs out of space removes the old replica's segments of tables that the source has dropped.

**Test.** `test_full_node_rejoins_and_frees_the_files_of_a_dropped_table` in
`tests/replication/test_replica_durability.py`.
