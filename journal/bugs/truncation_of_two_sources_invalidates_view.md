# One TRUNCATE of partitions of two sources invalidated a view

- **Found by:** The independent test of remaining leads (`truncation_of_two_sources_invalidates_view`).
- **Symptom:** The view needed a rebuild, although two statements kept it valid.
- **Cause:** Each source had its own check of the view, which is unusable between the first subtraction and the statement.
- **Fix:** A view is checked once, and then loses the partitions of one source after another.
- **Test:** `test_one_statement_removes_partitions_of_two_sources` in `tests/derived/test_maintenance_locks.py`.
- **Cost:** None.
