# Unreached PL/pgSQL statements ran calls and took locks

- **Found by:** The independent comparison of expressions with plain PostgreSQL.
- **Symptom:** A query ran the immutable calls of statements that no row reaches, and waited for a lock
  on a table that only such a statement reads.
- **Cause:** Translation analyzes and constant-folds every statement.
- **Fix:** A statement that names a table is recognized in its raw parse tree, before analysis. Folding
  stops at a user's function, through the function execution hook. Such a body runs on the coordinator,
  which is the cost. So does GREATEST of a type without an order, whose error the evaluator raised
  outside the handlers.
- **Test:** `test_plpgsql_unreached_statement` in `tests/queries/test_function_context.py`.
