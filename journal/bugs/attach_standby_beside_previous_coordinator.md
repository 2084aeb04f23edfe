# The new `attach-standby` could not attach a standby to a coordinator of 0.3.0

- **Found by:** The independent test of rolling upgrades.
- **Symptom:** After a detachment or a promotion during the upgrade, the command failed at its timeout, because the extension had no update path.
- **Cause:** It took every coordinator without a standby whose extension was that of 0.3.0 for [a promoted server of 0.3.1](promotion_skips_extension_update.md).
- **Fix:** It updates the extension only if the coordinator's status shows that it supports this release's cluster version.
- **Test:** `test_standby_is_attached_to_a_previous_coordinator` in `tests/operations/test_upgrade_with_standby.py`.
- **Cost:** None.
