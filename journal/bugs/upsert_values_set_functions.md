# An upsert stored the first of two set-returning functions twice

- **Found by:** The follow-up of SQL leads.
- **Symptom:** `VALUES (unnest($1), unnest($2)) ON CONFLICT` stored the first array in both columns.
- **Cause:** The change query copied some fields of the statement, and ignored `hasTargetSRFs`.
- **Fix:** A statement qualifies only if it equals a copy of its known fields. Cost: such a statement
  runs on the coordinator.
- **Test:** `tests/queries/sql_cases/upsert_values_set_functions.sql`.
