# The upgrade runs a function of a table's index as the superuser

- **Found by:** The independent test of access rules.
- **Symptom:** The repair of an unlogged table's sequence calls the function of an expression index, if the database's owner
  has turned pushdown off.
- **Cause:** `mppctl` queried the table with SQL, and PostgreSQL's planner simplifies index expressions.
- **Fix:** `mpp.find_last_value` takes OIDs, and builds its plan without PostgreSQL's planner. A query as the owner would let
  a policy or a revoked privilege fail the upgrade. The upgrade from 0.3.0 needs no such repair, and omits it.
- **Test:** `test_upgrade_runs_no_code_of_a_user` in `tests/operations/test_upgrade_catalogs.py`.
- **Cost:** None.
- **Cases:** `upgrade_runs_table_function_as_superuser`.
