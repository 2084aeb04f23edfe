# A writer's temporary function received hidden rows

- **Found by:** The independent test of the index check's worker.
- **Symptom:** A member of `pg_write_all_data` put the real name of its temporary schema into `search_path`, and its `lower(text)` there received the existing rows. No release has this bug.
- **Cause:** To a worker without a temporary schema, `pg_temp_N` is an ordinary one, and the guard skipped its objects.
- **Fix:** That of [parser_runs_shadowing_domain](parser_runs_shadowing_domain.md): the worker ignores the writer's path.
- **Test:** `test_named_temporary_schema_receives_no_hidden_value` in `tests/clients/test_index_check_owner.py`.
- **Cost:** None beyond that fix's.
