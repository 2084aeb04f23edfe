# A cursor's conditional column over UNION ALL refuses a changed setting

- **Found by:** The independent test of schema changes (`cursor_over_union_refuses_changed_setting`).
- **Symptom:** `CASE WHEN ... THEN happened_at::date END` over a `UNION ALL` view gave 55000 after `SET TimeZone`.
- **Cause:** `ColumnExpansion` deferred no conditional operand that is a column of a set operation, nor a branch of another type.
- **Fix:** It expands the column of each branch, and converts it to the type of the union.
- **Test:** `test_conditional_column_over_a_union_has_the_settings_of_its_fetch` in `tests/queries/test_evaluation_order.py`.
- **Cost:** None.
