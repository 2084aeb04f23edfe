# VACUUM failed although each shard had a replica

**Found by.** The independent test of client histories under faults.

**Symptom.** `VACUUM` failed with 08006 if any node was lost while it ran, or a leader had been lost within `mpp.failover_delay`.

**Cause.** It required each shard's leader, and each node that was up at its start. All replicas compact their own files.

**Fix.** It needs one replica of each shard, and is repeated like a read after the loss of a node.

**Test.** `tests/replication/test_vacuum_failover.py`.
