# ATTACH PARTITION discarded pending checks

- **Found by:** The independent test of writes, constraints and DDL.
- **Symptom:** A foreign key violation committed, and an open cursor returned no rows.
- **Cause:** The rewrite for the new key left queued ctids without their rows.
- **Fix:** The new storage numbers its rows above those of the events, so a ctid tells its storage. The rows
  pass through the session, which notes the copy of each event's row; a dead version is read from the old
  storage. Cost: such a rewrite does not go from node to node.
- **Tried:** Reading all events from the old storage accepted only inserts, checked a row that had been
  corrected since, and let a trigger find nothing by `NEW.ctid`. A check that is fired early may fail for a
  row that is yet to be inserted, and a postponed rewrite would leave the new key unenforced.
- **Same mistake:** The event of a row that has moved between partitions belongs to their parent, so a new
  key on the partition did not notice it.
- **Cursors:** An open cursor on the table got ALTER TABLE's error 55006, where PostgreSQL has none. The session
  now lists its open queries that neither lock nor change rows. If they account for all uses of the table, the
  rewrite proceeds, and they read the old storage. `WHERE CURRENT OF` gets 40001 while one of those is open.
- **Locking cursors:** See [attach_partition_beside_locking_cursor](attach_partition_beside_locking_cursor.md).
- **Test:** `tests/ddl/test_implicit_rewrites.py`, `tests/queries/sql_cases/attach_partition_pending_checks.sql`.
