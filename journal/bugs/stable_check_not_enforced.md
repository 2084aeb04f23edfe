# A CHECK with a stable expression was not enforced

- **Found by:** The independent test of clients and connectors. Also reported as
  `check_constraint_stable_expression`.
- **Symptom:** COPY and bulk writes committed rows that violate `CHECK (day <= current_date)`.
- **Cause:** As in [copy_where_drops_rows](copy_where_drops_rows.md); a NULL constraint passes.
- **Fix:** The same.
- **Test:** `tests/writes/test_writes_on_nodes.py`, `tests/queries/sql_cases/check_constraint_stable_expression.sql`.
