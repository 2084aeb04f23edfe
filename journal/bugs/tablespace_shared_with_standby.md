# A local standby truncated the coordinator's files

- **Found by:** The independent test of the coordinator and its standby.
- **Symptom:** A heap table in a tablespace lost rows.
- **Cause:** Both servers of one machine used the same directory.
- **Fix:** `CREATE TABLESPACE` is refused if the partner's address is local.
- **Test:** `tests/transactions/test_commit_fence.py`,
  `test_tablespace_is_refused_beside_a_standby_on_the_same_machine`.
