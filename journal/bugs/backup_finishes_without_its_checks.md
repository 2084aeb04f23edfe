# The last step of a backup on the nodes trusted its parts, and raced with a killed command

**Found by** the independent test of the operator's tools

**Symptom.** A repeated `backup --on-nodes` failed with "could not replace file", while the backend of the killed command was still syncing. From the code, and then in a test: it
reported a complete backup although a part had lost a file since the first attempt, as after a power loss before the part's sync.

**Cause.** The step that copies the manifest neither took the lock of the part, nor looked at its files.

**Fix.** `tools/mppctl/backup_completion.cc` takes the lock as the earlier steps do, and compares the size of each file with the manifest, in the first attempt too. The
removal of `unfinished_backup` is synced; no test shows that.

**Test.** The last two tests of `tests/operations/test_repeated_backup.py`.

**Cost.** One `stat` for each file. The contents are not read again; `verify-backup` does that.
