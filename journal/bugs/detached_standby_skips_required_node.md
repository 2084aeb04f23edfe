# A detached standby that has missed a resize is promoted by rolled-back voters (open)

- **Found by:** The independent test of the fixes for restarts and elections.
- **Symptom:** A paused standby was detached, a resize put a drained node into use, and an update committed. The coordinator was killed, and the standby's only voter returned with
  a disk from before the detachment. `mppctl promote` succeeded, and queries lacked the update, even while the other node ran and objected. A plain growth had the same effect.
  The search for the same mistake found it in the coordinator too: one that had been paused during its standby's promotion won the detachment.
- **Cause:** A disk counted as confirmed until its postmaster ended, also across an election that the server had missed. The server then asked only the voters of its
  last record, which may all have restarted. Release 0.3.0 has that too. Two changes of 0.3.1 made it worse: the objection of a node outside the map no longer rejected a disk, and a confirmed disk ignored the file of `--config`.
- **Fix:**
  - A majority of voters that have kept running proves that the partner has not won. Any other win is `kWonAfterRestarts`, and a confirmed disk then also needs the answers of all nodes that a start
    would await (`failover/missed_election_check`). That precedes the promotion, which cannot be undone.
  - `promote` and `detach-standby` pass the nodes of their `--config` to the running server, with the addresses.
  - Each node also reports the further nodes of its own configuration, which an automatic election needs. Those are awaited too, but only for `mpp.peer_timeout`
    if the cluster may have had more nodes before, since that configuration can then be outdated.
  - A node leaves the list of `--config` only when a confirmed disk has had it in use, since only then is the file explained without a later resize.
  - Each node of the layout with this cluster's id can reject the disk, also after a forced start. The original's disks have another id after a restore.
- **Faults of the first fix,** from its independent test: the election waited for a node that a shrink had removed, because it took the awaited nodes of a read, which had those too. It asked an added node at the
  address of the entry's former machine. And a read on the standby forgot an objection when its node stopped, and gave optional nodes no time; it now gives them 0.4 s unless most voters have kept running.
- **Rejected:** Revoking the confirmation. A standby whose isolated coordinator still answers would regain it in the next tick, and a running dispatcher has already activated the restarted nodes, which then count as having kept running.
- **What remains:** The added node is in no list that the election can read. The standby has the configuration of its start, its voters have restarted with old disks and their stored configurations, and the
  promotion is automatic or has no `--config`. Nothing has that node's address. Or the node was drained and stopped, or removed, stays down, and no `--config` of the standby has it in use. All that the standby can read then equals
  a cluster whose coordinator and data nodes have lost power, which must be promoted. [The design entry](../joint-rollback.md#drained-and-added-nodes) has the same case for a start.
- **Test:** `tests/standby/test_detached_standby_after_resize.py`, where `test_added_node_that_no_reachable_file_lists_objects` is the expected failure.
  `RolledBackVotersElectNoSecondServerAfterACommit` is seeded.
- **Cost:** None while most voters have kept running. Otherwise a promotion or detachment waits for a lost node that is not drained, until `--force`, and for a stopped drained one during `mpp.peer_timeout`.
  After an intended rollback, a drained node with a later disk stops the coordinator, as in 0.3.0.
