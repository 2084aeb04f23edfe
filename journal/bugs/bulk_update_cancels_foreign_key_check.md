# A bulk UPDATE cancelled a pending foreign key check

- **Found by:** The independent test of writes, constraints and DDL.
- **Symptom:** A violation committed if a trigger updated the new row before its check.
- **Cause:** PostgreSQL skips the check of a replaced version, and relies on the UPDATE to check its
  transaction's own rows.
- **Fix:** A bulk modification checks all foreign keys once the transaction has written the table. Cost:
  it then locks the referenced rows.
- **Test:** `tests/queries/sql_cases/bulk_update_cancels_foreign_key_check.sql`, `tests/writes/test_writes_on_nodes.py`.
