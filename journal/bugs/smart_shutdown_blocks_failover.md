# A smart shutdown refused all clients without a failover

- **Found by:** The independent test of the operator's tools.
- **Symptom:** After `SIGTERM` to the coordinator's postmaster, one idle session kept it running. No client could connect, and the
  standby was not promoted.
- **Cause:** The standby's open link still got a healthy status.
- **Fix:** A coordinator that has been stopping for six times `mpp.peer_timeout` counts as having lost all nodes.
- **Regression:** The review signalled both servers. The standby was promoted during its own shutdown, and never exited. A stopping
  standby now starts no election (`test_standby_in_a_smart_shutdown_is_not_promoted`).
- **Cost:** The promotion ends the sessions that are still open, by default about 37 s after the signal.
- **Test:** `test_coordinator_in_an_endless_smart_shutdown_is_replaced` in `tests/standby/test_paused_workers.py`.
