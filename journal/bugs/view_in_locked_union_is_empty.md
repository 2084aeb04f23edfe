# An incremental view was empty below FOR UPDATE

- **Found by:** The independent test of the kinds of bug that other systems have had.
- **Symptom:** A locking query on a plain view with a `UNION ALL` of an incremental view lacked that view's rows.
- **Cause:** The expansion skipped every entry with `RowShareLock`, expecting PostgreSQL to refuse its row lock.
  PostgreSQL also gives that mode to entries whose rows it does not lock.
- **Fix:** Only a row mark or a write prevents the expansion. The same test makes the planner refuse any other scan of
  the view's own, empty table.
- **Test:** `tests/derived/test_rewrite_properties.py`: `test_view_below_a_locking_clause_has_its_rows`.
- **Cost:** None.
- **Cases:** `view_in_locked_union_is_empty`.
