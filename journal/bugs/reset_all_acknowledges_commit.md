# A reload acknowledged a commit that the standby lacked

- **Found by:** The independent test of the coordinator and its standby.
- **Symptom:** After `ALTER SYSTEM RESET ALL`, or with an empty `synchronous_standby_names`
  (`cleared_standby_names`), a reload released a waiting commit. The promoted standby aborted it.
- **Cause:** That setting decided whether commits wait.
- **Fix:** The setting is constant. The stored role decides, through the confirmed WAL position in
  shared memory, which is the maximum while the standby is detached.
- **Test:** `tests/transactions/test_commit_fence.py`, `test_alter_system_does_not_end_the_wait_for_the_standby`.
