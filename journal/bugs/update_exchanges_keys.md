# An UPDATE could exchange two keys

- **Found by:** A review of the other fixes of this kind.
- **Symptom:** `UPDATE t SET id = 3 - id` succeeded, where PostgreSQL raises 23505. No duplicate was
  stored.
- **Cause:** A batch of changes removes its old versions before its keys are checked.
- **Fix:** The session notes the old and new keys of a statement's rows, and raises 23505 if the rows that
  take each other's keys form a cycle, which fails in PostgreSQL in every order. The notes spill beyond
  16 MB, and the search covers 4 million reused keys. Cost: a bulk modification that assigns a key column
  sends its keys to the coordinator.
- **Tried:** Checking in the order of the rows would refuse `SET id = id - 1`, which works in a heap's
  physical order, because the shards have another order.
- **Regression:** The review of this fix found false_key_cycle: a key was identified by the XOR of the hashes of
  its value and of its index's OID, so values near two such OIDs formed cycles. It now has a 128-bit hash of both.
  It also found key_update_needs_temporary_files: a spill that exceeds `temp_file_limit` failed the statement.
  The search for cycles now ends there.
- **Long chains:** A chain that exceeded one batch of the session, or the nodes' write buffers, got 23505 although
  it succeeds in a heap's order. The coordinator now orders the rows of every table by their keys, and not only
  those of tables with triggers. Cost: an UPDATE or MERGE on the coordinator that assigns a key reads its rows twice.
- **Test:** `tests/writes/test_key_cycles.py`.
