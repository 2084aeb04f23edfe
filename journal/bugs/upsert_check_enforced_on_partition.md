# An upsert ignored a CHECK that only its partition enforced

- **Found by:** The independent test of writes, constraints and DDL.
- **Symptom:** A conflicting proposed row was not checked.
- **Cause:** The comparison of constraints also counted those that are NOT ENFORCED.
- **Fix:** It counts only enforced ones.
- **Test:** `tests/queries/sql_cases/upsert_check_enforced_on_partition.sql`.
