# A repeated `attach-standby` left databases with the extension of 0.3.0

- **Found by:** The independent test of rolling upgrades.
- **Symptom:** After [a promotion during the upgrade](promotion_skips_extension_update.md), the first command updated `postgres`, and timed out at a lock in another database. The second one skipped that.
- **Cause:** The command took the extension of `postgres`, which was updated first, for that of all databases.
- **Fix:** The command checks every database, until a complete `start` has written the release to the server's marker. Two earlier fixes
  updated `postgres` last. In every upgrade, that was a regression (`backup_in_upgrade_phase_one`): after a failure in another database, `mpp.nodes`
  failed in `postgres` too. Only in this command, it still skipped the databases after a failed `start`, as the independent test of upgrades found.
- **Test:** `test_repeated_attachment_updates_the_remaining_databases` and the test after it, in `tests/operations/test_upgrade_with_standby.py`.
- **Cost:** None.
