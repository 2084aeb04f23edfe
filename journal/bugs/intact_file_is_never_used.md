# A damaged file was not repaired from a node that was being drained

**Found by.** The independent test of client histories under faults.

**Symptom.** The two replicas of a shard had different damaged files, and a resize drained one of their
nodes. That replica was removed first. The other's rows then raised XX001 for ever, and the resize failed,
although the drained node ran and had the intact file.

**Cause.** A copy read only its source and the old replica of its own node, so a stale replica helped only
if its node was to hold the shard again.

**Fix.** The controller names every complete replica that a node reports of the shard, or of a shard that
was split into it. A copy that meets a damaged file takes it from one of them by its content key, or
rebuilds it from their rows. While that fails, each attempt transfers the files with the missing range of
row ids again.

**Test.** `test_intact_file_of_a_drained_node_repairs_its_shard` in `tests/replication/test_replica_durability.py`, and
`DamagedPartIsRebuiltFromTheUnsplitReplicaOfAThirdNode` in `replica_service_test.cc`.
