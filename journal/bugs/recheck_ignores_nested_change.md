# A recheck misses the change of a nested statement (open)

- **Found by:** PostgreSQL's isolation specification eval-plan-qual, in the independent test of SQL.
- **Symptom:** A WITH query updates a row after waiting for another transaction, and its function updates the
  row again. The main UPDATE or DELETE skips the row, where PostgreSQL raises 27000. Without the wait,
  PostgreSQL skips it too.
- **Cause:** The search for the newest version stops at the first one that the transaction has changed itself.
  A heap follows the chain to its end, and reports the command that made the last version.
- **Fix:** None. It needs the data nodes to follow a transaction's own versions.
- **Test:** `tests/test_row_read_ahead.py`, expected to fail.
