# A promotion during an upgrade leaves the extension at 0.3.0

- **Found by:** The independent test of the fixes for access rules and the upgrade.
- **Symptom:** The upgraded standby is promoted while the coordinator is stopped. `attach-standby` then waits for an update
  of the extension until its timeout.
- **Cause:** Only `mppctl start` on the acting coordinator's machine updated it.
- **Fix:** `attach-standby` updates a coordinator whose extension is that of 0.3.0.
- **Test:** `test_extension_is_updated_after_a_promotion_during_the_upgrade` in `tests/operations/test_upgrade_catalogs.py`.
- **Cost:** None.
