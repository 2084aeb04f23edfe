# A domain check that ran in the parser gave a writer hidden rows

- **Found by:** The independent test of the index check's worker.
- **Symptom:** A role with only INSERT and a schema of its own read a hidden value, five characters for each statement. No release has this bug.
- **Cause:** The worker of an index check ran with the writer's role and path, and trusted the owner of each function that had been called. The parser
  converts a literal for an overload's array or row parameter, which calls the writer's domain check before any hook. The writer's overload then
  received all rows, and the error showed the SQLSTATE that it raised. This was the fourth failure of a rule for which names a writer can influence.
- **Fix:** No such rule remains. The worker runs as PostgreSQL's index maintenance does: as the table's owner, security-restricted, with
  `pg_catalog` as its path, and here without a temporary schema. All failures of user code become one error. An interruption keeps its SQLSTATE
  only if the server, and not a procedural language, has raised it. Six settings that change how a function is parsed or what its queries return
  get their defaults.
- **Rejected, not built:** Resetting all settings. A parallel worker has lost the configuration file's value of each setting that the session
  overrides, and the built-in `TimeZone` would give other keys than the server's sessions.
- **Test:** `tests/clients/test_index_check_owner.py`, and the tests of caller types. Those had detected foreign code by a notice, which the worker discards; that code now fails for a hidden value.
- **Cost:** A function that needs a schema other than `pg_catalog` and has no `SET search_path` fails such a role's writes with 42501, as it fails `REINDEX`.
