# A SET expression missed the effect of an earlier one

- **Found by:** The independent review of the fix for `volatile_update_deadlocks`, which had introduced
  it. No release has it.
- **Symptom:** `UPDATE ... SET a = set_config(...), b = current_setting(...) FROM ...` stored an old
  value in `b`.
- **Cause:** Stable expressions stayed below the sort, which reads all rows first.
- **Fix:** All SET expressions are evaluated above it.
- **Test:** `test_assignment_sees_the_effect_of_an_earlier_one_in_a_join` in
  `tests/writes/test_row_read_ahead.py`.
