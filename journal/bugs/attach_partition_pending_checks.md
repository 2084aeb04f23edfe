# ATTACH PARTITION discarded pending checks

- **Found by:** The independent test of writes, constraints and DDL.
- **Symptom:** A foreign key violation committed, and an open cursor returned no rows.
- **Cause:** The rewrite for the new key left queued ctids without their rows.
- **Fix:** Every rewrite makes ALTER TABLE's check that the table is not in use. Cost: this ATTACH fails
  with 55006, whereas PostgreSQL, which needs no rewrite, accepts it.
- **Test:** `tests/test_hidden_rewrites.py`.
