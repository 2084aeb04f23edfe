# The search for omitted overloads refused correct functions

- **Found by:** The independent test of index checks as the table's owner.
- **Symptom:** A writer without SELECT got 42501 for a function with `SET search_path = pg_catalog, pg_temp`, with qualified names, or with `numeric + 1` beside `intarray`.
  The worker also failed if `default_text_search_config` named a temporary configuration. No release has these bugs.
- **Cause:** The search recognized a `SET` clause by the path's text, did not look at the source, and matched a single argument. A worker restores its settings before it knows the temporary schema.
- **Fix:** It compares the address of the path's string, skips a name that is qualified in the source, and requires that the overload can take all arguments. The worker gets the default configuration in place of a temporary one.
- **Later:** A [rule on names](third_role_overload_admits_duplicate.md) has replaced the search for overloads.
- **Test:** `test_overload_that_cannot_apply_fails_no_insert` and `test_temporary_text_search_configuration_fails_no_insert` in `tests/clients/test_index_check_owner.py`.
- **Cost:** None.
