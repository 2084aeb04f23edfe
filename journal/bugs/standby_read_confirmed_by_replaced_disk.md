# A node with an empty or old disk confirmed a standby's stale read

- **Found by:** The review of the fix for `standby_read_confirmed_by_removed_node`.
- **Symptom:** One of three nodes had missed a commit, and a second one had lost it with its disk. Without the coordinator
  and the third node, a standby that lacked the commit answered queries.
- **Cause:** Each node that knew no later commit counted, whatever its disk was.
- **Fix:** The standby checks each node's cluster id, index and vote number against those that it has replayed. A disk can be
  newer than those and still lack a commit, so a restarted node counts only if all nodes answer, as in an election.
- **Cost:** While the coordinator and a data node are down, a restarted node does not count toward a read on the standby.
  The protocol version is 5.
- **Test:** `test_node_that_has_lost_a_commit_confirms_no_read_of_the_standby` in `tests/standby/test_old_coordinator_disks.py`.
