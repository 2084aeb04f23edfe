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
- **Second fix:** A note for each row missed the moves of a bulk modification, which the session does not learn, and a
  row that had first moved to another shard, because nothing links it to its versions there. The note now has only the
  partition and the last command that may have moved a row out of it. A recheck raises 40001 if the row's versions end in
  the transaction's own removal, by that command or an earlier one. A bulk modification notes a partition only if
  another one has received updated rows.
- **Third fix:** A row that a function had moved to another shard still raised 27000 after its deletion, and 40001 after the partition
  move of another row, where PostgreSQL skips it. If an enclosing statement may recheck the table, the session now records the new ctid of
  each changed key, and the recheck follows those. A first version missed the moves of a bulk modification, which therefore leaves such a
  statement to the coordinator.
- **Cost:** Such a nested change of a distribution key passes its rows through the coordinator, and keeps about 80 bytes for each until
  the transaction ends. A move outside a function of the rechecking statement, as between two fetches of a locking cursor, is not recorded.
- **Test:** `tests/writes/test_row_read_ahead.py`.
