# The sequence of an unlogged table started again

- **Found by:** The independent tests of failover, histories and restores. Also reported as
  `unlogged_identity` and `unlogged_sequence_after_restore`.
- **Symptom:** After a crash or a restore, identity values repeated.
- **Cause:** PostgreSQL resets an unlogged sequence, but the distributed table keeps its rows.
- **Fix:** Such a table's sequences become logged after each statement, and in the upgrade.
  PostgreSQL's copy of a sequence skips the WAL record of up to 32 values, so that count is reset.
- **Test:** `tests/ddl/test_implicit_rewrites.py`, `tests/operations/test_upgrade.py`.
