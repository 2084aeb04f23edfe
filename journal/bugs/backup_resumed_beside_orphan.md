# A resumed backup raced with the first one's pg_basebackup

Found by the independent test of the operator's tools.

**Symptom.** After SIGINT, the repeated command failed.

**Cause.** The child ran in its own session, and outlived mppctl.

**Fix.** It is killed with its parent, and holds the backup's lock until it has exited.

**Test.** `test_killed_backup_leaves_no_copy_running`.
