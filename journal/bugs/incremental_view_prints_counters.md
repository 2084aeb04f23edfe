# Counters revealed the rows behind an incremental view

- **Found by:** The independent test of privileges.
- **Symptom:** `EXPLAIN ANALYZE` and `mpp.query_history` counted a group that `HAVING` hides, and the distinct values of
  a column that the role may not read.
- **Cause:** A named view did not count as a barrier for `has_hidden_rows`, and a matched view's scans had no check.
- **Fix:** Both are hidden unless the role can read all rows and columns of the sources. Such a role's estimates also
  omit the statistics of the stored rows.
- **Test:** `tests/derived/test_view_security.py`: the two tests of counters.
- **Cost:** Such roles get no counters, and may get worse plans for a view.
- **Cases:** `incremental_view_prints_counters`, `matched_view_counts_hidden_column`.
