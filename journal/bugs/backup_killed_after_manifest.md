# A backup with `--on-nodes` that was killed after its manifest could not be repeated

- **Found by:** The independent test of backup and restore.
- **Symptom:** The parts lacked their copies of the manifest, and the repeated command refused the directory as not empty.
- **Cause:** The marker of an unfinished backup was removed before those copies were written.
- **Fix:** It is removed last. A command that finds both the marker and the manifest writes only the copies.
- **Test:** `test_repeated_backup_completes_the_manifests_of_its_parts` in `tests/operations/test_backup.py`.
- **Cost:** None.
