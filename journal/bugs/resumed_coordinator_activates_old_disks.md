# A replaced coordinator resumed beside rolled-back servers, and served without its successor's commits

- **Found by:** The independent test of the fix for missed elections.
- **Symptom:** The coordinator was paused, and its promoted standby committed. One informed node went down, and the others returned with earlier disks. The resumed coordinator
  served without the commit after a restart and `detach-standby`, or at once if the standby was rolled back too. It also erased its record of a running drained node. Release 0.3.0 has the first two.
- **Cause:** The dispatcher acted on its old confirmation while nothing showed that it was still the coordinator. It activated the restarted nodes, which then counted as having kept running.
- **Fix:** With an attached standby, the dispatcher activates a restarted node only if most nodes are up, the standby has answered since the node did, or all nodes have answered.
  A standby that has restarted counts for that, and for reads, only once most nodes are up. A drained node counts as stopped only after a later answer of the standby, or its orderly shutdown.
- **Faults of the first fix,** from its independent test: half of the nodes sufficed, although the other half can elect the standby and commit. The replaced coordinator still confirmed the reads of the
  rolled-back standby; its status now names the accepted run. Until then, the standby confirms no WAL, with which the coordinator had removed the other half from its map, and gets no record with the restarted voters. And a shutdown that began with the standby left a drained node awaited, as did a crashed process.
  A dispatcher that resumed late counted the nodes that had been up before its pause; it now needs their replies to a new request.
- **Test:** `tests/standby/test_resumed_coordinator.py`, and `test_drained_node_may_stay_down_after_a_shutdown`.
- **Cost:** If the standby is silent or has restarted, most nodes have restarted, and one is lost, the coordinator needs `mppctl start --force`, as it would after its own restart.
  So it does, also for reads, if the standby restarts while at most half of the nodes are up; the error names that remedy.
  Reads wait for up to 0.3 s longer after a restart of the standby.
