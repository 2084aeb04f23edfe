# A query on the standby missed acknowledged commits

- **Found by:** The independent test of the coordinator and its standby.
- **Symptom:** Most heap reads on the standby missed a commit that had just returned.
- **Cause:** Commits wait for the standby's flush, not its replay.
- **Fix:** The reader waits. It fetches the position of the last commit from the coordinator, or a
  confirmation from most data nodes, waits for the replay, and advances its snapshot in place. That
  costs a round trip for each message, and a standby that reaches neither answers only status queries.
- **Rejected:** With `remote_apply` for all commits, one query on the standby blocks the coordinator's
  commits for up to 30 s. Waiting only for the received WAL leaves a detached standby stale.
  `hot_standby_feedback` would keep a waiting snapshot from blocking the replay, but delays the
  coordinator's vacuum even while the standby is down; the session releases its xmin instead.
- **Corrected after the review:** `pg_dumpall` got 40001 for unrelated DDL (`dumpall_on_standby`), so
  without a lookup only plans with user objects do. A worker of `pg_dump` waited for the replay that
  its leader blocked (`parallel_dump_on_standby`), so queries of no table are exempt for all roles.
- **Test:** `tests/standby/test_standby_reads.py`.
