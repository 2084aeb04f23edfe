# A subquery that the coordinator runs fails when it is planned by itself

- **Found by:** A comparison of FULL JOINs with PostgreSQL.
- **Symptom:** 0A000 for a FULL JOIN without an equality, although the enclosing join reduces it to a LEFT JOIN.
- **Cause:** A PostgreSQL source is planned without its reader, and the errors of that planning were final.
- **Fix:** Sources are planned as a part of the analysis. After an error, PostgreSQL plans the enclosing query, and
  decides whether it is raised.
- **Test:** `test_error_in_planning_a_source_is_left_to_postgres` in `tests/queries/test_statement_binding.py`.
