# A condition keeps a setting that its own statement changes (open)

- **Found by:** The independent test of writes.
- **Symptom:** An UPDATE reads `current_setting()` in WHERE, and calls `set_config()` in SET. It changes 100 rows,
  where PostgreSQL's sequential scan changes 10.
- **Cause:** The stable part of the condition is evaluated once, before the data nodes filter the rows.
- **Fix:** Open; none was tried.
- **Test:** `test_condition_follows_a_setting_that_its_statement_changes` in `tests/test_statement_binding.py`
  is an expected failure.
