# The last living replica was removed in favor of a destroyed machine

**Found by.** The independent test of client histories under faults.

**Symptom.** A machine was lost without closing its connections. Within `mpp.peer_timeout`, the other replica of a shard was
stopped with `mppctl stop`, found a damaged file, or had a hanging disk. It was removed, and the lost machine stayed
the only listed replica, so all distributed tables failed with 08006 for good.

**Cause.** These removals accepted any report of the remaining node's current connection. So did the replacement of a
leader on the avoided side of a partition. Only the removals for a lost node and a missing vote asked for a new one.

**Fix.** Each of them waits until the remaining node has answered a request that was sent after its reason arose.
That delays a removal by two or three steps of the controller, of 50 ms each.

**Test.** `NoReplicaIsRemovedInFavorOfASilentOne` in `shard_controller_test.cc`, and
`test_stop_hands_no_shard_to_a_silently_lost_node` in `tests/replication/test_replica_durability.py`.
