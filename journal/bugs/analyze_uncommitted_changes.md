# ANALYZE omitted some uncommitted changes from its row count

- **Found by:** Independent testing of 0.3.0.
- **Symptom:** `reltuples` included the rows that the transaction had deleted, and omitted those that it had inserted
  before a rewrite of the table, or without `track_counts`.
- **Cause:** The count was the nodes' committed rows plus the net insertions in the cumulative statistics, if those were positive.
- **Fix:** If the transaction has written, created or rewritten the table, `ANALYZE` counts the rows of its snapshot.
- **Test:** `test_analyze_counts_rows_after_uncommitted_changes` in `tests/ddl/test_table_ddl.py`.
- **Cost:** One scan without columns in such a transaction.
