# A recheck missed the change of a nested statement

- **Found by:** PostgreSQL's isolation specification eval-plan-qual, in the independent test of SQL.
- **Symptom:** A WITH query updates a row after waiting for another transaction, and its function updates the
  row again. The main UPDATE or DELETE skips the row, where PostgreSQL raises 27000. Without the wait,
  PostgreSQL skips it too.
- **Cause:** The search for the newest version stops at the first one that the transaction has changed itself.
  A heap follows the chain to its end, and reports the command that made the last version.
- **Fix:** When a recheck meets the transaction's own change, the session asks the node for the row's last
  version, including its own, at the cost of one round trip. A row that the transaction has moved to another
  shard counts as changed by the command that moved it.
- **Same mistake:** A row that the statement had moved to another partition was skipped, where PostgreSQL raises
  40001. The nodes do not distinguish the two kinds of move, so the session notes the moves between partitions.
- **Test:** `tests/test_row_read_ahead.py`.
