# Volatile functions ran ahead of their rows

- **Found by:** The independent test of writes, constraints and DDL. Also reported as
  `currval_after_read_ahead` and `set_config_runs_ahead`.
- **Symptom:** A function in FROM or a join condition missed the statement's earlier changes. `currval()`
  and `current_setting()` showed the last row's value.
- **Cause:** The read-ahead looked only for user functions, in three fields of the plan.
- **Fix:** `plan_effects.cc` lists the plan nodes and their expressions, and includes built-in functions
  and domain constraints. `nextval()` runs ahead only if nothing else has an effect. Cost: other
  statements take round trips for each row.
- **Test:** The files of these three names in `tests/queries/sql_cases/`, and
  `tests/writes/test_row_read_ahead.py`.
