# A killed restore could be neither repeated nor started

Found by the independent test of the operator's tools.

**Symptom.** `restore` refused the directory, and `start` said to repeat the restore.

**Cause.** Only the copy phase was repeatable.

**Fix.** A marker names the backup until the restore is complete. Before `cluster.toml` exists, a repetition
starts again; afterwards it continues.

**Test.** `test_killed_restore_is_repeated`.
