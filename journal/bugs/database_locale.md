# Functions without a collation used the nodes' locale

- **Found by:** The independent comparison of expressions with plain PostgreSQL.
- **Symptom:** In a database with an ICU or libc locale, `jsonb` comparisons, `like_regex` in a path,
  `citext` and `similarity()` selected other rows than on a heap table.
- **Cause:** Only the input collation decided whether a call ran on a node. These functions read the
  database's default collation, and the evaluators' database has that of `template0`.
- **Fix:** If the locales differ, a call with a `jsonb`, `jsonpath` or text search operand runs on a
  node only if it is on a list of functions that need no locale, and of an extension only the output
  functions do. Cost: in such a database, the other calls send their input to the coordinator.
- **Test:** `test_database_locale` in `tests/queries/test_function_context.py`.
