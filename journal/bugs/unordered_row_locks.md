# Identical statements deadlocked

- **Found by:** The independent test of writes, constraints and DDL.
- **Symptom:** With a volatile function, a BEFORE INSERT trigger, or FOR UPDATE below the top of a plan,
  a third to a half of the runs deadlocked.
- **Cause:** Only the read-ahead ordered locks, so these statements locked rows as they arrived.
- **Fix:** Their scans are sorted, below all filters and functions. Cost: a locking cursor reads its
  table at the first fetch. Different statements with such a function may still order a join or
  partitions differently, as in PostgreSQL.
- **Test:** `tests/test_row_read_ahead.py`.
