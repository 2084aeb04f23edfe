# An expression failed before any row reached it

- **Found by:** The independent test of expressions and functions. `known_x14_guarded_parameter`, a
  documented limit, is the same bug.
- **Symptom:** `currency = 'USD' AND amount * current_setting(...) > 200` failed without such a row, as
  did `100 / $1` in an unreached branch of a generic plan.
- **Cause:** Binding evaluates parameters and stable expressions, and reported their errors.
- **Fix:** Analysis and binding run in a subtransaction. After an error, PostgreSQL's executor runs the
  query, or the session applies a table scan's filters.
- **Test:** `tests/queries/sql_cases/guarded_stable_expression.sql`, `guarded_parameter.sql`, and
  `tests/queries/test_unreached_expressions.py`.
