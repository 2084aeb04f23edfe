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
- **Open:** [volatile_condition_lock_order](volatile_condition_lock_order.md).
- **Test:** `tests/writes/test_row_read_ahead.py`.
