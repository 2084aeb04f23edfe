# EXPLAIN printed the result of a view's stable function

- **Found by:** The independent test of access guards.
- **Symptom:** Plain `EXPLAIN` showed a key that a SECURITY DEFINER function returns, which the role
  cannot call.
- **Cause:** Binding evaluates stable calls, and the plan printed the constants.
- **Fix:** That of [explain_prints_hidden_values](explain_prints_hidden_values.md).
- **Test:** `test_explain_prints_function_result` in `tests/clients/test_information_leaks.py`.
