# A function body called a revoked built-in function

- **Found by:** The independent comparison of expressions with plain PostgreSQL.
- **Symptom:** A role ran `md5()` through a PL/pgSQL function over a distributed table, although EXECUTE
  was revoked.
- **Cause:** Translation checked the privilege only for functions that are not built in.
- **Fix:** It checks every function of every node. Without the privilege the call stays on the
  coordinator, where PostgreSQL raises the error if a row reaches it.
- **Test:** `tests/queries/sql_cases/function_body_execute_privilege.sql`.
