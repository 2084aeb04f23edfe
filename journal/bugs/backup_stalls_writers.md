# A backup made later leader changes stall all writers

**Found by.** The independent test of the operator's tools.

**Symptom.** With a restarted node and an open writing transaction, small inserts waited 28 s after a
backup had ended, instead of 4 s.

**Cause.** The backup called `mpp.retry_shard_jobs()` only to bring the views up to date. That function
also says that an operator waits for balance, which lets a job outwait long transactions. No release had this bug.

**Fix.** `mpp.refresh_shard_views()` does only the former.

**Test.** `test_backup_stalls_writers` checks the backup's statements, because the stall is a matter of timing.
