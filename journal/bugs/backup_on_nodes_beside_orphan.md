# A resumed backup on the nodes shared its files with a killed one

**Found by.** A lead of the independent test of the operator's tools. No damaged backup was seen.

**Symptom.** After `backup --on-nodes` was killed, its backend on a data node went on with its call while the
resumed backup wrote the same part. On a slow disk, it could have replaced the records by older ones.

**Cause.** Only mppctl held a lock on the backup's directory.

**Fix.** The backend holds an advisory lock on its part's path. A new one ends the holder, and waits for that
lock before it takes its snapshot.

**Test.** `test_resumed_backup_waits_for_the_backend_of_a_killed_one`.
