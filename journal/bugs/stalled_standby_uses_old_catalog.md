# A stalled standby can use an old catalog

- **Found by:** The review of the fix for `standby_reads_are_stale`.
- **Symptom:** While the replay stands still, a new table is reported as missing. So is one in a
  schema of the search path that was created within the replay's lag. For a member of `pg_monitor`, a
  query of no table can return the old result of a replaced SQL function. For any role, functions such as
  `has_table_privilege` in a query of no table see the old catalog (`stale_standby_reads`).
- **Cause:** The wait before a name lookup is brief, because a status query may follow, and a stalled
  standby must answer those. A function that has become a constant leaves such a query.
- **Fix:** Open. A strict wait there would make a stalled standby impossible to inspect. Queries that
  read a table get the current result or an error.
- **Test:** `tests/test_standby_reads.py`, the expected failures
  `test_stalled_standby_reports_no_new_table_as_missing` and
  `test_stalled_standby_gives_a_monitor_no_old_function_result`.
