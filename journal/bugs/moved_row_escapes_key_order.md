# A row from a partition without a key could take a key too early

- **Found by:** Reading the check of the key order, after the review of SQL.
- **Symptom:** `UPDATE t SET id = id + 1` moved a row into a partition with a unique key, before the holder of that
  key was updated. PostgreSQL raises 23505 in this order. The statement committed, and a copy that a trigger
  maintains by key lost a row.
- **Cause:** An UPDATE noted a new key only as the successor of a noted old one. A row of a heap partition, or of
  one without a key, has none.
- **Fix:** An UPDATE notes all its insertions into tables with such triggers, as a MERGE does. The rows of those
  partitions are also sorted by key with the others, so that `SET id = id - 1` succeeds.
- **Test:** `tests/writes/test_key_cycles.py`.
