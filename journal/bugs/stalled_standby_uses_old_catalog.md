# A stalled standby used an old catalog

- **Found by:** The review of the fix for `standby_reads_are_stale`.
- **Symptom:** While the replay stood still, a new table was reported as missing. So was one in a new schema,
  within any lag. A query of no table could return the old result of a replaced function or view, and
  `has_table_privilege` or `to_regclass` saw the old catalog (`stale_standby_reads`).
- **Cause:** The wait before a name lookup is brief, because a status query may follow. An error never reached the
  executor's wait. Status queries were recognized by their plans, in which calls and views had become constants.
- **Fix:** An error that follows an unconfirmed lookup waits for the replay before it is sent. It becomes 08006 if that
  fails, and 40001 if the catalog has changed. A query is exempt only if, before planning, it uses no user's object
  and no function that reads the catalog. The sessions of `mppctl` keep the earlier rule.
- **Cost:** A stalled standby no longer answers a monitor's own views and functions, or those of other
  extensions. It reports a misspelled name only after `mpp.peer_timeout`, as 08006.
- **Remainder:** The independent test of the core found old operators, collations and types of column definition
  lists. Those now wait too, as do `set_config` and a failing `SET` for a setting whose value is looked up in the catalog.
  The test of the operator's tools added a user's casts between built-in types, and text search with the default configuration.
- **Rejected:** Exempting only `mppctl` would keep monitors from seeing the stall, and an operator from calling
  `pg_wal_replay_resume`.
- **Test:** `test_stalled_standby_*` and `test_table_of_a_new_schema_is_not_reported_as_missing` in
  `tests/standby/test_standby_reads.py`.
