# A loader got 42501 for an index's function that used no shadowed name

- **Found by:** The independent test of the fix of [third_role_overload_admits_duplicate](third_role_overload_admits_duplicate.md). No release has this bug.
- **Symptom:** Beside an extension in the path, a writer without SELECT was refused for `age(a, b)`, a field named `age`, `%TYPE`, an assignment with `=`, `FOR n IN`,
  `position(a IN b)`, `SELECT DISTINCT` or `RAISE ... USING`.
- **Cause:** Every built-in function that is volatile or not parallel safe counted as running a query, in any overload. Symbols and keywords counted as operators in any context.
- **Fix:** Only the functions that can run a query count. A keyword implies its operator only before the token that this meaning needs, and
  `source_operators.cc` omits the symbols of a declaration's head, an assignment's target and the options of `RAISE`.
- **Test:** `tests/clients/test_index_check_refuses_unrelated_token.py`, and the comparisons in those positions in `test_index_check_shadowing.py`.
- **Cost:** None.
