# A removed node confirmed a standby's stale read

- **Found by:** The independent test of the core.
- **Symptom:** One of three nodes was removed. The standby and a second node were then cut off. The standby kept
  returning a value that an acknowledged commit had changed. So did a standby with an old disk.
- **Cause:** Without its coordinator, a standby asked a majority of its election's voters. A commit is stored by half
  of the nodes that hold replicas, and the two sets need not intersect.
- **Fix:** The standby reads the shard map that it has replayed. More than half of its nodes must know no later
  position, and so must those of the previous set during a change. A starting coordinator uses the same rule.
- **Cost:** A removed node no longer counts toward a read while the coordinator is silent.
- **Test:** `test_removed_node_confirms_no_read_of_the_standby` in `tests/standby/test_old_coordinator_disks.py`.
