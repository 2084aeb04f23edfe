# pg_dump runs a function of a table's index as the superuser

- **Found by:** The independent test of the fixes for access rules and the upgrade.
- **Symptom:** After the database's owner turns pushdown off, `COPY table TO` calls the function of an expression index.
  PostgreSQL's `COPY` evaluates no expression.
- **Cause:** The `COPY` of a distributed table runs as a query, and the planner simplifies the expressions of indexes,
  statistics and constraints.
- **Fix:** A query that only lists columns of one distributed table is planned as that table's owner. The query's form
  decides, since a flag that an error leaves set could plan a caller's expression as the owner. A query also analyzes the
  views that it may match without user code.
- **Regression:** [caller_domain_runs_as_owner](caller_domain_runs_as_owner.md).
- **Test:** `test_dump_runs_no_code_of_an_owner` in `tests/derived/test_user_code.py`.
- **Cost:** None.
