# ADD PRIMARY KEY reported a NULL before a duplicate

- **Found by:** Independent testing of 0.3.0.
- **Symptom:** A key with both failed with 23502, as in 0.2.1. PostgreSQL reports 23505, also beside a violated `CHECK`.
- **Cause:** PostgreSQL builds a statement's indexes before it validates the other constraints. Here a rewrite at the statement's end checks the keys.
- **Fix:** Before the validation scan returns a row, the coordinator sorts the new keys of all tables of the statement with PostgreSQL's
  B-tree sort, which raises its own error. A foreign key that the same statement adds is still validated before the key.
- **Test:** `test_new_primary_key_reports_a_duplicate_before_a_null` and `test_new_key_is_validated_before_the_constraints_of_all_partitions`
  in `tests/ddl/test_schema_changes.py`.
- **Cost:** That sort, in a statement that is about to fail, or whose constraints the nodes cannot evaluate.
