# A second role's code can receive the hidden rows of an index check (open)

- **Found by:** The independent tests of access rules. Case: `row_type_bypasses_index_guard`.
- **Symptom:** A role may write but not read a replicated table whose unique index calls a SQL or PL/pgSQL function. It makes that
  function resolve a name to a function or domain of a second, unrelated role, by `search_path` or by a temporary table with
  such a column. That code receives the existing values.
- **Cause:** The check evaluates the index for existing rows in the writer's session, and distrusts only the roles of that session.
- **Tried and undone:** Distrusting every role that may not read the table. A third role's table `line` in `public` then removed that
  schema from the path, which let a duplicate commit, and unrelated domains stopped all such writes. A domain in a column of a
  shadowing table still received the values, and following columns would miss a table that was dropped after the compilation.
- **Root fix:** Evaluate the existing rows outside the writer's session, in a new process that runs as the table's owner with a fixed
  path, or store the keys, as PostgreSQL's index does. Not built.
- **Test:** The expected failures in `tests/clients/test_caller_types.py`.
