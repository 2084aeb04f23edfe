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
- **Regression:** The independent test of clients found a false 40001 after such a move was rolled back, and the nodes
  then updated the row. The note now has the move's subtransaction, and is ignored if that has aborted.
- **Open:** The session does not learn which rows a bulk modification moves to another partition. The recheck treats
  those as updated by the statement: `FOR UPDATE` skips the row, as PostgreSQL does without the concurrent update, and a
  change gets 27000 instead of 40001. Counting every move of such a command would give a false 40001 for a move
  between shards. A fix needs a second kind of move in the nodes' deletion records. The same happens to a row
  that moves to another shard first, because nothing links it to its versions there.
- **Test:** `tests/writes/test_row_read_ahead.py`.
