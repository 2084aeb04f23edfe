# A joint rollback to before a resize lost commits while the added or formerly drained node was down

**Found by** the review of the known issues

**Symptom.** The coordinator, the standby and the first node returned with disks from before a resize. The node that
this resize had put into use knew a later commit, but was down. The cluster served without that commit. It also did
if a drained node objected, and then stopped.

**Cause.** A start awaited an added node only for `mpp.peer_timeout`, and a drained one only while it could be reached.

**Fix.** `select_optional_nodes` decides for starts and elections which nodes may stay silent;
[the design entry](../joint-rollback.md#drained-and-added-nodes) has the rule, and the case that no rule can decide. An objection outlasts its node, and the error
names it. The timeout of an optional node applies to each of its two requests; one that died between them was awaited for ever.

**Test.** `tests/transactions/test_rollback_beside_stopped_nodes.py`, which also restarts beside running and stopped
drained nodes, after a shrink, and after a failed growth. `KnownNodesSimulationTest` checks the rule on random resizes.

**Cost.** After a restart of the whole cluster, a node that was appended to the configuration but never started must be
started or removed from it, or the start needs `--force`.
