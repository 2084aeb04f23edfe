# A distributed table cannot reference another role's unlogged heap table (open)

- **Found by:** The project's known issues.
- **Symptom:** `CREATE UNLOGGED TABLE child (id int REFERENCES lookup)` raises 42501 unless the role owns `lookup`.
  PostgreSQL needs only `REFERENCES`.
- **Cause:** A crash empties the heap table but not the distributed one, so the heap table must become logged, which only its
  owner may request.
- **Fix:** None. [The fix that added this refusal](references_privilege_makes_table_logged.md) lists the alternatives: each
  loses rows, breaks the key, or puts another role's rows into the WAL.
- **Tried and undone:** Converting the table without the check of its ownership. The key was accepted, and a role with only
  `REFERENCES` again made another role's tables logged (`test_only_its_owner_makes_a_table_logged`). No safe fix exists while an
  unlogged distributed table keeps its rows in a crash.
- **Test:** `test_key_to_the_unlogged_table_of_another_role` in `tests/ddl/test_implicit_rewrites.py` is an expected failure.
- **Cost:** None.
