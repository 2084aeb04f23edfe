# ATTACH PARTITION discarded pending checks

- **Found by:** The independent test of writes, constraints and DDL.
- **Symptom:** A foreign key violation committed, and an open cursor returned no rows.
- **Cause:** The rewrite for the new key left queued ctids without their rows.
- **Fix:** The events of inserted rows have provisional ctids, which tell their storage, so they read the old
  one. Any other use of the table gets ALTER TABLE's error 55006.
- **Open:** PostgreSQL also accepts an open cursor and the events of updates, and skips the check of a row
  that is corrected after the ATTACH. A check that is fired early may fail for a row that is yet to be
  inserted, and a postponed rewrite would leave the new key unenforced.
  A trigger that fires after the rewrite finds no row by `NEW.ctid`.
- **Test:** `tests/test_hidden_rewrites.py`, `tests/sql_cases/attach_partition_pending_checks.sql`.
