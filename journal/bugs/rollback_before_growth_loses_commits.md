# A joint rollback to disks from before a growth lost commits that the added nodes knew

Found by the independent test of the coordinator's state.

**Symptom.** The coordinator and the original nodes returned with old disks, and served without an acknowledged commit, while the added nodes kept running.

**Cause.** The dispatcher asked only the nodes of the old disk's layout.

**Fix.** `AddedNodeCheck` asks the configured nodes beyond the layout, and an objection rejects the disk. [A silent node](stopped_node_of_later_resize.md) is awaited.
Nodes that the coordinator's configuration lacks cannot object. The first start of a restored backup skips the check.

**Test.** `tests/transactions/test_rollback_before_growth.py`.

**Cost.** A restart of the whole cluster waits for such a node.
