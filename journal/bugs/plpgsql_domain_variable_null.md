# A domain variable was not checked for its initial NULL

- **Found by:** The independent comparison of expressions with plain PostgreSQL.
- **Symptom:** A variable of a NOT NULL domain without a default raised no error.
- **Cause:** The initial NULL already had the domain's type, so no check was added.
- **Fix:** A function with a variable or a result of a domain type runs on the coordinator.
- **Test:** `tests/queries/sql_cases/plpgsql_domain_variable_null.sql`.
