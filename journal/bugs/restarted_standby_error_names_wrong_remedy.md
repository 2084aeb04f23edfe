# A write beside a restarted standby named the wrong remedy

- **Found by:** The independent test of the fix of [resumed_coordinator_activates_old_disks](resumed_coordinator_activates_old_disks.md). No release has this bug.
- **Symptom:** With half of the nodes down or empty, the error of a write said "Start the standby", although it ran.
- **Cause:** Only reads checked whether the nodes had accepted the standby.
- **Fix:** Writes do too, and name `mppctl start --force`.
- **Test:** `tests/standby/test_empty_node_beside_restarted_standby.py`.
- **Cost:** A node with an empty disk does not count as up. With two nodes, that case needs `--force`, where 0.3.0 served at once.
