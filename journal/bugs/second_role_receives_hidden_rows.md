# A second role's code received the hidden rows of an index check

- **Found by:** The independent tests of access rules. Case: `row_type_bypasses_index_guard`.
- **Symptom:** A role may write but not read a replicated table whose unique index calls a SQL or PL/pgSQL function. It makes that
  function resolve a name to a function or domain of a second, unrelated role, by `search_path` or by a temporary table with
  such a column. That code receives the existing values.
- **Cause:** The check evaluates the index for existing rows in the writer's session, and distrusts only the roles of that session.
- **Tried and undone:** Distrusting every role that may not read the table. A third role's table `line` in `public` then removed that
  schema from the path, which let a duplicate commit, and unrelated domains stopped all such writes. A domain in a column of a
  shadowing table still received the values, and following columns would miss a table that was dropped after the compilation.
- **First fix, replaced by that of [parser_runs_shadowing_domain](parser_runs_shadowing_domain.md):** A parallel worker evaluates the existing rows whenever the writer may not read them and the index can look up a name. It shares
  the transaction's catalog changes and locks, and has no compiled function and no temporary schema. Its catalog snapshot is fixed. Since it
  parses everything anew, it can refuse exactly the objects that a function finds: functions and operators after parsing, and types and
  tables by the words of the source. The refusals of unrelated domains, casts, overloads and temporary types are gone. If an operator
  class is interpreted, the worker also compares the keys, and the session sees only the conflicting one.
- **Rejected at first:** A worker with the owner's role and a fixed path. A function that finds `citext`'s `=` through the writers' path would
  get other keys there, which admits duplicates, and an object in `public` would run as the owner. A worker without the guard: a
  function that can only fail or succeed still reveals a value by bisection. Stored keys need a conversion of existing tables.
- **Test:** `tests/clients/test_index_check_worker.py`, `tests/clients/test_caller_types.py`.
- **Cost of the first fix:** For such a writer and index only, five runs each at a load average of about 250. One row into 100 rows: 14 to 30 ms before, 40 to 75 ms after.
  Into 200,000 rows: 28 to 72 ms before, 303 to 341 ms after. 1,000 rows into those: 1.0 to 1.5 s before, 1.1 to 1.6 s after. With an interpreted
  operator class, each row takes a worker. A function that writes or calls `set_config()` raises 42501.
