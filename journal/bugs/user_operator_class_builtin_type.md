# User operator classes of built-in types were missing on the nodes

- **Found by:** The independent comparison of expressions with plain PostgreSQL.
- **Symptom:** With a default operator class for `json`, array functions and GREATEST failed with 42883.
- **Cause:** They look up the operator class at run time, in a catalog that lacks it.
- **Fix:** A call on an array, GREATEST and LEAST run on a node only if the type's default operator
  families are built in.
- **Test:** `test_user_operator_class_builtin_type` in `tests/queries/test_function_context.py`.
