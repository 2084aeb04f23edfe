# An untyped literal with COLLATE failed in a set operation

- **Found by:** The independent test of plans and operators.
- **Symptom:** `UNION ALL SELECT 'total' COLLATE "C"` failed with XX000.
- **Cause:** Only a constant can be converted from the type `unknown`, and the binder converted a
  column.
- **Fix:** PostgreSQL's executor runs such a set operation.
- **Test:** `tests/queries/sql_cases/set_operation_collated_literal.sql`.
