# An UPDATE with a join and a volatile condition took quadratic time

- **Found by:** The review of the fix for `unordered_row_locks`, which introduced it.
- **Symptom:** Two tables of 20,000 rows were joined on a `money` column by a nested loop, in 28 s. A skewed source
  whose most common key exceeded `work_mem` got a nested loop too.
- **Cause:** To keep the lock order, the planner discarded merge joins, and hash joins that hash the target, at any cost.
- **Fix:** It keeps them if the ordered join would test an equality on more than a million pairs of rows, at more than
  ten times their cost. Such a statement locks in the order of its plan, as in PostgreSQL.
- **Same review:** With `enable_partitionwise_join`, the joins of single partitions replaced the ordered join, so the
  statement could deadlock. They are now ruled out where the order is kept.
- **No bug:** The genetic optimizer keeps the order. A volatile filter of the target runs on all its rows before a
  join, as in release 0.2.0, and as in PostgreSQL without an index scan.
- **Test:** `test_volatile_join_does_not_compare_all_pairs` and
  `test_volatile_join_of_partitions_locks_in_the_order_of_other_updates` in `tests/writes/test_row_read_ahead.py`.
