# Two UPDATE statements deadlocked if one pruned partitions at run time

- **Found by:** The independent test of clients.
- **Symptom:** `UPDATE t SET total = f(total) WHERE id > (SELECT 0)` with a volatile `f` got 40P01 beside a plain update, if
  the partitions had not been created in the order of their bounds.
- **Cause:** Pruning names partitions by their index in the plan, so such a scan kept the order of the bounds. All other
  statements lock in the order of the OIDs.
- **Fix:** The remaining partitions are sorted after each pruning.
- **Test:** `test_volatile_update_locks_pruned_partitions_in_order` and `test_sorted_partitions_are_pruned_again` in
  `tests/writes/test_row_read_ahead.py`.
