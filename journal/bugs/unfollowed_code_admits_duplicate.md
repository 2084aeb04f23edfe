# A duplicate committed through code that the check of an index's names did not follow

- **Found by:** The independent test of the fix of [third_role_overload_admits_duplicate](third_role_overload_admits_duplicate.md).
- **Symptom:** A writer without SELECT committed a duplicate if the overload was reached through a domain that `pg_input_is_valid()` names in a string, a cast that
  `to_json()` finds, or a cast from an array, or if a SQL-standard body converted text to `regconfig`. No release has these four.
  So it did for the `=` of `citext`, if only the existing row's writer had that schema in its path. Release 0.3.0 has that bug.
- **Cause:** The check followed only the types that an identifier or a node names, and casts only for a string body. It searched only the writer's path.
- **Fix:** A built-in function that takes a type as a value counts as using every name. The casts of each type in use count, and so do those of its arrays and
  multiranges. A stored body that is not immutable counts as looking up names. The schemas of the base types in use are searched too.
- **Remainder:** [writers_paths_admit_duplicate](writers_paths_admit_duplicate.md).
- **Test:** `tests/clients/test_unfollowed_code_admits_duplicate.py`.
- **Cost:** More functions need a path of their own.
