# ANALYZE omits some uncommitted changes from its row count (open)

- **Found by:** Independent testing of 0.3.0.
- **Symptom:** `reltuples` includes the rows that the transaction has deleted, and omits those that it inserted
  before a rewrite of the table.
- **Cause:** The count is the nodes' committed rows plus the net insertions in the cumulative statistics, if those are
  positive. The rewrite case is not analyzed.
- **Fix:** None yet.
- **Test:** `test_analyze_counts_rows_after_uncommitted_changes` in `tests/ddl/test_table_ddl.py`, an expected failure.
