# An overload in the writer's private schema made its writes fail

- **Found by:** A rerun of the case `index_function_reads_hidden_rows`, after the fix of [third_role_overload_admits_duplicate](third_role_overload_admits_duplicate.md). No release has this bug.
- **Symptom:** A role without SELECT got 42501 for a row that PostgreSQL accepts, if its own schema had a `lower()`.
- **Cause:** Every schema of the path counted, although no other role can have written a row with such an object.
- **Fix:** A schema that the writer owns and has not granted is exempt, unless the writer has the owner's privileges. The worker has verified the keys of that role's own rows.
- **Limit:** That does not hold for rows that it wrote with SELECT or under 0.3.0; see [writers_paths_admit_duplicate](writers_paths_admit_duplicate.md).
- **Test:** `tests/clients/test_index_check_domains.py`, and `assert_isolation` in `test_index_check_owner.py`, which also requires the refusal after a grant.
- **Cost:** None.
