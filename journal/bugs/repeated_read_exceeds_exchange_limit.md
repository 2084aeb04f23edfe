# A read that moved to fewer nodes failed with 54M02

- **Found by:** The independent test of reads under faults.
- **Symptom:** A node was killed after a query had returned rows, and the client got `an exchange has more than max_row_count rows`.
- **Cause:** The limit of an underestimated exchange is per sender, and the remaining node sent the rows of two. Only a query
  without returned rows can be planned again.
- **Fix:** An attempt that follows returned rows has no row limits.
- **Test:** `tests/replication/test_repeated_read_row_limits.py`.
- **Cost:** None.
