# A duplicate commits if an index's function relies on a third role's overload (open)

- **Found by:** The review of the fix of [function_owner_overload_admits_duplicate](function_owner_overload_admits_duplicate.md).
- **Symptom:** An index's function has no `SET search_path`, and calls an overload of a built-in function whose owner is no superuser, and owns neither the table
  nor a function that the index calls directly. If the built-in function gives the new row the same key, but an existing row another, a writer without SELECT commits a duplicate.
- **Cause:** The worker has the path of `REINDEX`, and does not count that role's overloads as omitted.
- **Not built:** Counting all overloads. Any role that can create a function could then stop the table's writers, and learn which statements of the function the hidden rows reach.
- **Workaround:** `ALTER FUNCTION ... SET search_path`, or a qualified name.
- **Test:** `test_overload_of_a_third_role_admits_no_duplicate` in `tests/clients/test_index_check_owner.py`, which is expected to fail.
