# A joint rollback lost commits while the informed node was down

Found by the fault tests of the witnesses, and repeated by the independent tests of replication and of the promises. Cases: `joint_rollback`,
`known_joint_rollback`.

**Symptom.** The coordinator and some nodes returned with old disks. The cluster served without an acknowledged commit, until the only
informed node came back.

**Cause.** A start that depended on restarted nodes waited only `mpp.peer_timeout` for the others, and ignored nodes outside its map.

**Fix.** It waits for every node that is not drained, or for `--force`. A standby's read without its coordinator counts restarted nodes by the
same rule. [The design entry](../joint-rollback.md) has the model's results.

**Test.** `test_joint_rollback_is_detected_while_the_only_informed_node_stays_down`, and the four tests after it in `tests/transactions/test_witnesses.py`.

**Cost.** Availability: after a power cut, one node that stays down blocks the cluster until the operator acts.
