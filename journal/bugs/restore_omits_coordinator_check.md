# A restore installed a coordinator that could not start

**Found by** the review of the fixes for backups

**Symptom.** `verify-backup` refused a backup whose manifest confirms a damaged `global/9876`, `global/9880` or `backup_label`. `restore` installed and started
all servers from it, and failed only at its `--timeout`, or when the coordinator exited. No case restored wrong rows. Two backups with a damaged snapshot list
restored correctly, because their WAL rewrote that list.

**Cause.** Only `verify_backup` called `check_copied_coordinator_files`.

**Fix.** The function that both commands use for a part calls it, on the copy that will be installed. `restore` omits the snapshot list: the restored server
refuses a damaged one, and the operator can drop it and repeat the command. An earlier refusal would leave no way to the backup's current rows.

**Test.** The two `test_restore_*` tests in `tests/operations/test_damaged_coordinator_copies.py`.

**Cost.** Reads four small files.
