# A duplicate committed when the owner of an index's function had an overload

- **Found by:** The independent test of index checks as the table's owner.
- **Symptom:** A role that does not own the table owns the index's function and a `btrim(varchar)` that it calls. A writer without SELECT committed a duplicate. No release has this bug.
- **Cause:** The worker called `btrim(text)`, and only the overloads of superusers and of the table's owner counted as omitted.
- **Fix:** Those of the owners of the called functions count too. An overload of any other role still goes unnoticed if it changes only the keys of existing rows.
- **Rejected, not built:** Counting every overload in the session's path. A writer could then learn, from a refusal, which statements of a function the hidden rows reach.
- **Later:** A [rule on names](third_role_overload_admits_duplicate.md) has replaced the search for overloads.
- **Test:** `test_overload_of_the_functions_owner_needs_a_set_clause` in `tests/clients/test_index_check_owner.py`.
- **Cost:** None.
