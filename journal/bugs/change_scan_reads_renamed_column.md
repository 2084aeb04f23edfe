# A change scan that waited for a rename read the former column

**Found by.** The independent test of the fixes to change scans. Cases: `change_scan_reads_renamed_column`.

**Symptom.** `sum((data).amount)` was 0, although it was 12 before a migration that replaced the column, and 1200 after it.

**Cause.** The parser resolves a field's number without a lock. The planner compared only type, modifier and collation, which a rename
leaves equal.

**Fix.** The planner also compares the name in the type cache before its lock with the name after it. Since an earlier lock may have waited
instead, it also checks whether the rename's trace is newer than the snapshot. Either raises 40001. See also
[open_transaction_scans_renamed_column](open_transaction_scans_renamed_column.md).

**Test.** `tests/queries/test_change_scan_types.py`: `scan_that_waits_for_a_rename_fails`,
`scan_that_waits_for_the_rename_of_another_column_succeeds`.

**Cost.** A scan that waits for the rename of a selected column must be retried, and so must a `REPEATABLE READ` transaction that precedes it.
