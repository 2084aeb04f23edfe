# A writer's function received hidden rows in place of a column

- **Found by:** The independent test of the index check's worker.
- **Symptom:** An index's function reads a field as `email(row)`. A function `email(users)` of a writer without SELECT received the existing rows. Release 0.3.0 has this bug.
- **Cause:** The check distrusted only a name that objects of two owners have, and a column is no such object.
- **Fix:** That of [parser_runs_shadowing_domain](parser_runs_shadowing_domain.md): the writer's schemas are not in the path.
- **Test:** `test_function_in_place_of_a_column_receives_no_hidden_value` in `tests/clients/test_index_check_owner.py`.
- **Cost:** None beyond that fix's.
