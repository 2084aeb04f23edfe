# Autovacuum runs a function of a copy's column type as the superuser

- **Found by:** The independent test of access rules.
- **Symptom:** `ANALYZE` of a copy with a range column calls the type's `subtype_diff` as the superuser.
- **Cause:** It runs as the table's owner, and the superuser owns each storage table.
- **Fix:** A storage column of a user-defined type other than an enum has the statistics target 0. The update script sets
  that for existing tables.
- **Test:** `tests/derived/test_user_code.py`, and `test_upgrade_runs_no_code_of_a_user`.
- **Cost:** None: a query on a copy uses the statistics of its source.
- **Cases:** `storage_analysis_runs_as_superuser`.
