# `currtid2` does not follow a row's update

- **Found by:** The independent test of clients and connectors.
- **Symptom:** `WHERE ctid = currtid2('t', old_ctid)` returned no row after a committed update, and 0A000 after an own one.
- **Cause:** The callback assumed that only `WHERE CURRENT OF` calls it. The node also took the transaction's first own update
  of a row for a deletion.
- **Fix:** It returns the newest version of the row. If the row has left its shard, or cleanup has removed the given version,
  nothing leads to that version, and the call fails with 0A000.
- **Test:** `tests/queries/test_ctids.py`.
- **Cost:** None.
