# Identical statements deadlocked

- **Found by:** The independent test of writes, constraints and DDL.
- **Symptom:** With a volatile function, a BEFORE INSERT trigger, or FOR UPDATE below the top of a plan,
  a third to a half of the runs deadlocked.
- **Cause:** Only the read-ahead ordered locks, so these statements locked rows as they arrived.
- **Fix:** Their scans are sorted, below all filters and functions. A review then showed deadlocks between
  different statements, so partitions are scanned in the lock order, a join is sorted below its volatile
  SET expressions, and an upsert's scans are sorted by its key. Cost: a locking cursor reads its table at
  the first fetch.
- **Open:** A join with a volatile condition or subquery locks in the order of its plan, as in PostgreSQL.
  Moving the condition above a sort would cover only the top join, and locking all candidates first would wait
  for rows that PostgreSQL does not lock. For the same reason, an UPDATE that assigns a key and has a volatile
  condition locks in the order of that key, without which a chain of keys gets 23505 every time.
- **Test:** `tests/test_row_read_ahead.py`.
