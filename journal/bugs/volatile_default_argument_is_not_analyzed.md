# A volatile default argument was ignored

- **Found by:** The independent test of SQL on the data nodes.
- **Symptom:** `count(DISTINCT f(x))` gave 30 instead of 20,000 if `f` has the default argument `nextval(...)`.
- **Cause:** Statements are analyzed before PostgreSQL adds default arguments.
- **Fix:** `analyze_node` includes the omitted arguments of function and window calls.
- **Test:** `tests/queries/test_immutable_functions.py`: `test_volatile_default_value_is_evaluated_for_each_row`.
- **Cost:** None.
- **Cases:** `volatile_default_argument_is_not_analyzed`.
