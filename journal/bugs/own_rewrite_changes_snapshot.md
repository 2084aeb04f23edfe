# A transaction's own rewrite changed its snapshots

- **Found by:** The independent test of writes, constraints and DDL. Also reported as
  `own_unique_index_hides_rows`.
- **Symptom:** After CREATE UNIQUE INDEX, REPEATABLE READ saw and overwrote later commits, and older
  cursors saw an empty table.
- **Cause:** The copy of the latest rows counts as the transaction's own insertion.
- **Fix:** Snapshots of earlier commands read the old storage, which the nodes keep until the commit. The
  REPEATABLE READ snapshot gets 40001 for the table if it saw other row ids, as other transactions' snapshots
  do; the DDL itself succeeds. Cost: two scans of the row ids at that level.
  A review found that the first guard also refused ALTER TABLE's own validation of a foreign key.
- **Test:** `tests/ddl/test_implicit_rewrites.py`.
