# A copied server never started after its first recovery was interrupted

- **Found by:** Repeated runs of `test_interrupted_upgrade_after_a_failover`.
- **Symptom:** Each `start` or repeated `restore` failed with "WAL ends before end of online backup". This affected a
  restored coordinator, and a data node that the upgrade had copied from its mirror.
- **Cause:** PostgreSQL renames `backup_label` before the replay. Without that file or a signal file, its next start is
  a crash recovery, which never notes the end of the backup.
- **Fix:** While the control file still requires that end, `mppctl` renames the label back before it starts the server.
- **Test:** `test_restore_is_repeated_after_an_interrupted_recovery` in `tests/operations/test_backup_options.py`.
