# A volatile UPDATE deadlocked with a plain one

- **Found by:** The independent review of the fixes for writes. Also reported as
  `sequence_update_deadlocks`.
- **Symptom:** An UPDATE with a volatile function in SET deadlocked on partitions, or with a join.
- **Cause:** Each scan was sorted, but partitions kept the order of their bounds, and a join that of its
  outer side.
- **Fix:** Partitions are scanned in the lock order, and a join is sorted below its volatile SET
  expressions.
- **Test:** `test_volatile_update_locks_in_the_order_of_other_updates` in
  `tests/writes/test_row_read_ahead.py`.
