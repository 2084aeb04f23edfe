# The search for omitted overloads missed a typed literal and sort operators (open)

- **Found by:** The independent test of the fixes for index checks.
- **Symptom:** A writer without SELECT committed a duplicate if an index's function without a path had `'admin'::citext LIKE input`, or `ORDER BY citext_value USING >`.
- **Cause:** The search took every constant but a number for an untyped literal, and does not visit sort operators.
- **Fix:** A constant of a user-defined type keeps its type. No fix for sort operators has been tried.
- **Test:** `tests/clients/test_index_check_typed_literals.py`, with an expected failure for `USING`.
