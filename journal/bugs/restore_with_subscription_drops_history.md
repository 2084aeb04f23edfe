# A restore with a subscription dropped the automatic snapshots

- **Found by:** The independent test of backup and restore.
- **Symptom:** With a `--config` that lacked `mpp.history_retention`, the restore succeeded, and the restored cluster dropped its history. Without a subscription, it was refused.
- **Cause:** The step that disables subscriptions overwrote the backup's `mpp.conf`, with which the start compares the configuration.
- **Fix:** That step puts the file back.
- **Test:** `tests/operations/test_restore_history_setting.py`.
- **Cost:** None.
