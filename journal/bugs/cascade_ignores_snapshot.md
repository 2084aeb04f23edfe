# A cascade deleted rows that its snapshot did not see

- **Found by:** The independent test of writes, constraints and DDL.
- **Symptom:** At REPEATABLE READ, ON DELETE CASCADE on a large table deleted a later commit's row
  instead of raising 40001.
- **Cause:** Bulk modifications ignored the executor's crosscheck snapshot.
- **Fix:** PostgreSQL's plan runs if there is one. Cost: such a statement runs on the coordinator.
- **Test:** `tests/writes/test_writes_on_nodes.py`.
