# A repeated `attach-standby` left databases with the extension of 0.3.0

- **Found by:** The independent test of rolling upgrades.
- **Symptom:** After [a promotion during the upgrade](promotion_skips_extension_update.md), the first command updated `postgres`, and timed out at a lock in another database. The second one skipped that.
- **Cause:** The command took the extension of `postgres`, which was updated first, for that of all databases.
- **Fix:** This command updates `postgres` last. Doing so in every upgrade was a regression (`backup_in_upgrade_phase_one`): after a failure
  in another database, `mpp.nodes` failed in `postgres` too.
- **Test:** `test_repeated_attachment_updates_the_remaining_databases` in `tests/operations/test_upgrade_with_standby.py`.
- **Cost:** None.
