# A backup took over a wrong file from its base

- **Found by:** The follow-up of leads about backups.
- **Symptom:** A segment file in a backup of release 0.2.0 was overwritten with another one of the same size.
  `backup --base` linked it and recorded its checksum, so the new backup had another table's rows and
  a matching manifest.
- **Cause:** A reused file was verified only against itself. Newer file names contain a checksum, but those of
  0.2.0 do not.
- **Fix:** A file is reused only if its size and SHA-256 are those in the base's manifest, and is copied otherwise.
  That checksum was already computed. A resumed backup makes its links again, so it keeps no rejected one.
- **Remainder:** The independent test of the operator's tools exchanged such a file in the directory of a killed backup.
  A resumed backup now copies or links a file without a checksum in its name again
  (`test_resumed_backup_keeps_no_file_with_the_content_of_another`).
- **Ruled out:** A base from another cluster, because names contain the engine's random incarnation. A repeated
  `restore` continues only with its own backup, and applies its options
  (`test_continued_restore_needs_its_backup_and_applies_its_options`).
- **Test:** `test_file_of_a_base_with_the_content_of_another_is_not_reused` in `tests/operations/test_upgrade.py`.
