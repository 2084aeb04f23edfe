# A node that had missed a password change could not be upgraded

- **Found by:** The independent test of the operator's tools.
- **Symptom:** After an upgrade from 0.2.0, each `resize` that added a removed node again failed with "password
  authentication failed". For a member that was down during the change, the first `start` failed.
- **Cause:** `mppctl` logged in to update the extension before the coordinator could pass the password on.
- **Fix:** A data node of 0.2.0 or later that refuses the password is updated by a later `start`. The update
  changes nothing that a data node uses.
- **Test:** `test_upgrade_after_password_change` in `tests/operations/test_upgrade.py`.
