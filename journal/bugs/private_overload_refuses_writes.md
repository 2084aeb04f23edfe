# An overload in the writer's private schema made its writes fail

- **Found by:** A rerun of the case `index_function_reads_hidden_rows`, after the fix of [third_role_overload_admits_duplicate](third_role_overload_admits_duplicate.md). No release has this bug.
- **Symptom:** A role without SELECT got 42501 for a row that PostgreSQL accepts, if its own schema had a `lower()`.
- **Cause:** Every schema of the path counted, including the writer's own, which `"$user"` puts into no other role's path.
- **Fix:** The schema with the writer's name is exempt if the writer owns it, has not granted it, and lacks the privileges of the table's owner. The worker has verified the keys of that role's own rows.
  The first version exempted every such schema whatever its name. Its independent test committed a duplicate of a row that a superuser had written with the same path,
  and one through an operator class, whose comparisons the worker does not verify. An index with such a class has no exemption (`test_private_overload_in_operator_class.py`).
- **Limit:** That [duplicate](writers_paths_admit_duplicate.md) remains possible if the first writer names the other role's personal schema in its path, or was that role with SELECT or under 0.3.0.
- **Test:** `tests/clients/test_index_check_domains.py`, and `assert_isolation` in `test_index_check_owner.py`, which also requires the refusal after a grant. `test_private_schema_of_other_writer.py` has the limit as an expected failure.
- **Cost:** None.
