# Beside a leftover drained node, an election stops the only current coordinator

**Found by** the independent test of the fixes for old disks

**Symptom.** A restored cluster served beside a running drained node with the original's disk. `mppctl promote` or
`detach-standby` won the election, and then stopped the winner as outdated.

**Cause.** `mppctl` took any node's objection in `mpp.nodes` for a rejection. The coordinator does not count that of a
node outside the shard map.

**Fix.** `mppctl` stops the server only if the server reports that its disk is rejected.

**Test.** `tests/standby/test_election_beside_drained_node.py`.
