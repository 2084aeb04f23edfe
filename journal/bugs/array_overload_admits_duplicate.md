# A duplicate committed when an index's function compared a `citext` array

- **Found by:** The independent test of index checks as the table's owner.
- **Symptom:** A predicate's function has `'admin' = ANY (roles)` or a `COLLATE` clause. A writer without SELECT committed a duplicate of a row with `{Admin}`. No release has this bug.
- **Cause:** The worker compared as text, and the search for an omitted overload looked at the array's type, and not below a `COLLATE`.
- **Fix:** The search recovers each argument's type before its conversion, and lets PostgreSQL's `can_coerce_type()` and `func_select_candidate()` rank each
  overload against the built-in one. An ambiguous result, or a call with named arguments, counts as an omission. So does any caught error of class 42 under the restricted path.
- **Rejected, not built:** Parsing the statement again with the session's path, which would run the writer's domain checks as the owner.
- **Later:** A [rule on names](third_role_overload_admits_duplicate.md) has replaced the search for overloads.
- **Test:** `test_overload_of_an_extension_needs_a_set_clause` and `test_caught_error_for_a_field_notation_is_refused` in `tests/clients/test_index_check_owner.py`.
- **Cost:** A function that catches such errors on purpose needs a `SET search_path` clause.
