# A function's handler caught the cast of its own result

- **Found by:** The independent comparison of expressions with plain PostgreSQL.
- **Symptom:** An overflow in the cast of RETURN's value counted as 0 in a sum, where PostgreSQL raises
  22003.
- **Cause:** The translator put the cast inside the statement. PL/pgSQL casts after it has left all
  blocks.
- **Fix:** In a function with handlers, RETURN stores its value and leaves a block around the whole
  body, after which the cast follows. The function still runs on the nodes.
- **Test:** `tests/queries/sql_cases/plpgsql_return_cast_in_handler.sql`.
