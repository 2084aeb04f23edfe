# FOR KEY SHARE omitted a row that its transaction had changed after another one

- **Found by:** The independent test of row locks.
- **Symptom:** At READ COMMITTED, another transaction updated a row after the query's snapshot and kept its key. The query's own
  transaction then changed the row, between two fetches or in a function. The row was omitted, where PostgreSQL returns the snapshot's version.
- **Cause:** The lock follows the updates to compare the keys, and reported the state of the later version.
- **Fix:** If that version has the same key, the snapshot's version counts as locked, also after the transaction's own change.
- **Test:** `tests/writes/test_key_share_own_changes.py`.
- **Cost:** None.
