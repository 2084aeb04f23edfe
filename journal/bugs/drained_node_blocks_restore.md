# A running drained node kept a restored cluster from serving

Found by the independent test of the coordinator's state.

**Symptom.** `restore` failed and called the node missing, also after the node was stopped. Release 0.3.0 did not have this.

**Cause.** The node had followed an epoch that the backup lacks, and a start awaited even a drained node once it had objected.

**Fix.** A restored cluster [has another id](added_node_rejects_restored_cluster.md), and ignores the objection of a node outside the map with the earlier one.

**Test.** `tests/operations/test_restore_beside_drained_node.py`.

**Cost.** None.
