# A joint rollback to disks from before a growth lost commits that the added nodes knew

Found by the independent test of the coordinator's state.

**Symptom.** The coordinator and the original nodes returned with old disks, and served without an acknowledged commit, while the added nodes kept running.

**Cause.** The dispatcher asked only the nodes of the old disk's layout.

**Fix.** `AddedNodeCheck` asks the configured nodes beyond the layout, and an objection rejects the disk. It waits for a silent node only for
`mpp.peer_timeout`, because the configuration may list nodes of a growth that has not begun. Added nodes that all stay down for longer, or that the
coordinator's configuration lacks, still cannot object; the known issues say so. The first start of a restored backup skips the check.

**Test.** `tests/transactions/test_rollback_before_growth.py`.

**Cost.** A restart of the whole cluster takes up to `mpp.peer_timeout` longer if such a node is down.
