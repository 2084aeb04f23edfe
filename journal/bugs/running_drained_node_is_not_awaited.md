# A joint rollback lost commits while a node was down that the old disk had drained

- **Found by:** The review of the known issues.
- **Symptom:** The disks and the configuration were copied while a drained node ran. A resize put that node into use again, and an update committed. All other servers
  returned with the copies, and the node stayed down. The cluster served without the update.
- **Cause:** No start awaited a drained node, because a lost machine is drained too.
- **Fix:** The coordinator stores which drained nodes are up, and a start or an election that depends on restarted nodes awaits those.
  [The design entry](../joint-rollback.md#waiting-for-drained-nodes) has the other rules, and the case of a node that was already stopped, which remains.
- **Test:** `test_rolled_back_configuration_awaits_a_formerly_drained_node` and `test_promotion_awaits_a_drained_node_that_was_running`.
  `test_drained_node_may_stay_down_after_a_shutdown` and `test_drained_node_that_is_lost_in_the_power_cut_needs_one_forced_start` show the limits of the wait.
- **Cost:** A drained node that runs until a power cut, and does not return, keeps the cluster down until one `mppctl start --force`. The layout's header has another 1,000 bytes, and is flushed when a drained node starts or stops.
