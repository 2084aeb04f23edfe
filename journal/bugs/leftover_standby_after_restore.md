# Restored nodes confirmed the original cluster's standby

- **Found by:** The independent test of the operator's tools.
- **Symptom:** A standby was down during a restore onto the same hosts. It later returned the original's rows, and was promoted.
  `mppctl start` then skipped the restored coordinator as replaced.
- **Cause:** Positions were compared across diverged histories. `mppctl` trusted any partner with a higher timeline.
- **Fix:** A node whose epoch the standby lacks confirms neither a read nor an election. A partner that the nodes have
  rejected supersedes no server in `mppctl`.
- **Test:** `test_restored_nodes_do_not_confirm_the_original_standby` and `test_rejected_partner_does_not_prevent_a_start` in
  `tests/standby/test_old_coordinator_disks.py`.
