# A report counted moved rows twice after VACUUM FREEZE

- **Found by:** The independent test of the fixes for partition locks. No release has this bug.
- **Symptom:** Rows moved from the default partition to a new one. After `VACUUM FREEZE`, a queued report on the new partition returned 4,000
  rows instead of 2,000 if the empty default partition was truncated meanwhile.
- **Cause:** The query released a pruned partition if no sibling's row in `pg_inherits` was newer than the base. A base does not delay freezing,
  and a frozen row looks older than any base.
- **Fix:** That release was reverted.
- **Test:** `test_default_partition_stays_locked_after_its_rows_have_moved` in `tests/derived/test_pruned_partition_locks.py`.
- **Cost:** [DDL on pruned partitions waits](pruned_partition_stays_locked.md), as in 0.3.0.
