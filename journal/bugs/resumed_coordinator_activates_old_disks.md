# A replaced coordinator resumed beside rolled-back servers, and served without its successor's commits

- **Found by:** The independent test of the fix for missed elections.
- **Symptom:** The coordinator was paused, and its promoted standby committed. One informed node went down, and the others returned with earlier disks. The resumed coordinator
  served without the commit after a restart and `detach-standby`, or at once if the standby was rolled back too. It also erased its record of a running drained node. Release 0.3.0 has the first two.
- **Cause:** The dispatcher acted on its old confirmation while nothing showed that it was still the coordinator. It activated the restarted nodes, which then counted as having kept running.
- **Fix:** With an attached standby, the dispatcher activates a restarted node only if half of the nodes are up, the standby has answered since the node did, or all nodes have answered.
  A standby that has restarted counts for that, and for reads, only once half of the nodes are up. A drained node counts as stopped only after a later answer of the standby.
- **Test:** `tests/standby/test_resumed_coordinator.py`.
- **Cost:** If the standby is silent or has restarted, most nodes have restarted, and one is lost, the coordinator needs `mppctl start --force`, as it would after its own restart.
  Reads wait for up to 0.3 s longer after a restart of the standby.
