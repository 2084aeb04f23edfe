# The search for omitted overloads missed a typed literal and sort operators

- **Found by:** The independent test of the fixes for index checks.
- **Symptom:** A writer without SELECT committed a duplicate if an index's function without a path had `'admin'::citext LIKE input`, or `ORDER BY citext_value USING >`.
- **Cause:** The search took every constant but a number for an untyped literal, and did not visit sort operators.
- **Fix:** That of [third_role_overload_admits_duplicate](third_role_overload_admits_duplicate.md), which replaces the search with a rule on names.
- **Test:** `tests/clients/test_index_check_typed_literals.py`.
