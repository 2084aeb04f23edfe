# A condition keeps a setting that its own statement changes

- **Found by:** The independent test of writes.
- **Symptom:** An UPDATE reads `current_setting()` in WHERE, and calls `set_config()` in SET. It changes 100 rows,
  where PostgreSQL's sequential scan changes 10.
- **Cause:** The stable part of the condition is evaluated once, before the data nodes filter the rows.
- **Fix:** The planner searches the statement for `set_config()`, and the sources of its volatile functions
  also for SET and RESET. If it finds one, PostgreSQL's executor evaluates the expressions that may read
  that setting, and a modification does not read ahead.
  A comparison with an indexed column stays on the nodes, because an index scan also
  computes its key once.
- **Rejected:** Assuming that every volatile function or trigger changes a setting. A filter such as
  `created_at > now() - interval '1 day'` would then send the whole table to the coordinator. So did a first version that
  did not compare the names of the changed and the read settings.
- **Limit:** The search does not see C functions, triggers, or a name that a function computes.
  Such a statement fails with 0A000; see [setting-guard.md](../setting-guard.md).
- **Cost:** A stable function counts as reading the settings that its source names. A modification that may read a
  changed setting has the lock order and the key chains of one with a volatile condition.
- **Tried and undone:** Searching BEFORE ROW triggers.
  Ordinary UPDATEs with `current_date` lost their lock order and key chains, and got 40P01 or 23505.
- **Test:** `tests/queries/test_setting_changes.py`, and `test_condition_follows_a_setting_that_its_statement_changes` in
  `tests/queries/test_statement_binding.py`.
