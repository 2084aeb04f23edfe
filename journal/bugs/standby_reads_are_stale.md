# A query on the standby can miss an acknowledged commit

- **Found by:** The independent test of the coordinator and its standby.
- **Symptom:** Most heap reads on the standby missed a commit that had just returned.
- **Cause:** Commits wait for the standby's flush, not its replay.
- **Fix:** Open. With `remote_apply` for all commits, one query on the standby would block the
  coordinator's commits for up to 30 s. PostgreSQL has no hook before a statement's snapshot, in
  which the standby could wait instead, and a detached standby cannot know what it lacks. A writer
  can set `synchronous_commit = remote_apply`.
- **Test:** `tests/test_succession_recovery.py`,
  `test_query_on_the_standby_sees_every_acknowledged_commit`, an expected failure.
