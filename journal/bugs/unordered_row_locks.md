# Identical statements deadlocked

- **Found by:** The independent test of writes, constraints and DDL.
- **Symptom:** With a volatile function, a BEFORE INSERT trigger, or FOR UPDATE below the top of a plan,
  a third to a half of the runs deadlocked.
- **Cause:** Only the read-ahead ordered locks, so these statements locked rows as they arrived.
- **Fix:** Their scans are sorted, below all filters and functions. A review then showed deadlocks between
  different statements, so partitions are scanned in the lock order, a join is sorted below its volatile
  SET expressions, and an upsert's scans are sorted by its key. Cost: a locking cursor reads its table at
  the first fetch.
- **Joins:** An UPDATE or DELETE with a join and a volatile condition or subquery locked in the order of its plan.
  The planner now keeps only hash joins and nested loops whose outer input is the target. Moving the condition above
  a sort would cover only the top join, and would sort the cross product for `id = f(n)`. Cost: such a statement
  hashes its source even if the target is smaller, and gets a nested loop for small inputs that it cannot hash.
- **Same mistake:** The independent test of writes found that sorted scans did not put heap partitions last, and that
  a volatile subquery in SET prevented the early locks of a key update whose filter had a harmless subquery.
- **Open:** The plan's order remains if the source is sorted or has an effect, because the statement may rely on when
  it is read, if its hash table needs several batches, and if the join would be quadratic (`volatile_join_compares_all_pairs`).
  A statement that assigns a key, or inserts its deleted rows
  again, and has a volatile condition locks in the order of that key, without which a chain of keys gets 23505 every
  time. Locking all candidates first would wait for rows that PostgreSQL does not lock.
- **Test:** `tests/writes/test_row_read_ahead.py`.
