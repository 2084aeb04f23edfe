# A repeated backup reported success without the coordinator's files

- **Found by:** A review of the backup's last step, and then a test.
- **Symptom:** A command was interrupted after it had written the manifest, and a file of the coordinator's part was then lost or changed. The repeated
  command printed that the backup was complete. The same held for `password`, and for the data nodes' parts without `--on-nodes`.
- **Cause:** [The repetition](backup_finishes_without_its_checks.md) checked only the parts that the nodes had written.
- **Fix:** It first compares the checksum of every file that `mppctl` wrote with the manifest.
- **Test:** `test_repeated_backup_checks_its_own_files` in `tests/operations/test_repeated_backup.py`.
- **Cost:** Such a repetition reads those files once. `verify-backup` finds an affected backup.
