# ATTACH PARTITION discarded pending checks

- **Found by:** The independent test of writes, constraints and DDL.
- **Symptom:** A foreign key violation committed, and an open cursor returned no rows.
- **Cause:** The rewrite for the new key left queued ctids without their rows.
- **Fix:** Every rewrite makes ALTER TABLE's check that the table is not in use. Cost: this ATTACH fails
  with 55006, whereas PostgreSQL, which needs no rewrite, accepts it.
  That remains open: a queued ctid does not say which storage it means, a check that is fired early may
  fail for a row that is yet to be inserted, and a postponed rewrite would leave the new key unenforced.
- **Test:** `tests/test_hidden_rewrites.py`.
