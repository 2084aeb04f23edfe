# A duplicate commits if two writers' paths give an index's function different results (open)

- **Found by:** The independent test of the fix of [third_role_overload_admits_duplicate](third_role_overload_admits_duplicate.md).
- **Symptom:** The function of a replicated table's unique index has no `SET search_path`. One session writes a row with an overload in its path. A session
  without that schema, even the owner's, then commits a row with that row's original key. PostgreSQL raises 23505 until the next `REINDEX`. Release 0.3.0 has this bug.
  So can a role without `SELECT` if the overload is in [its personal schema](private_overload_refuses_writes.md); that part is new in 0.3.1.
- **Cause:** No key is stored, so each writer computes the existing keys again.
- **Not built:** Storing the keys, which needs a conversion of existing tables. Refusing every writer if any schema has an overload, with which any role could stop the table's writers.
- **Workaround:** `ALTER FUNCTION ... SET search_path`.
- **Test:** `test_writer_with_another_path_commits_no_duplicate` in `tests/clients/test_unfollowed_code_admits_duplicate.py`, an expected failure.
