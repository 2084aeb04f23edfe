# Beside a lost file, a repairable one stayed damaged on the leader

**Found by.** The independent test of the core.

**Symptom.** Two files of a shard were damaged on all its replicas, and a returning node had one of them. Only the follower got
that file, so changes of its table kept failing with XX001.

**Cause.** A replica whose damage an earlier copy had failed to repair was copied again only from a healthy one.

**Fix.** It is also copied from a replica with fewer damaged files.

**Open.** If the returning node is a target of the shard again, its copy fails on the lost file, and it supplies its own file
only after `mpp.repair_delay`. No fix was tried. The expected failure is `test_returning_node_supplies_a_file_beside_a_lost_one`.

**Test.** `test_leader_gets_a_repaired_file_beside_a_lost_one` in `tests/replication/test_replica_durability.py`.
