# ADD PRIMARY KEY reports a NULL before a duplicate (open)

- **Found by:** Independent testing of 0.3.0.
- **Symptom:** A key with both fails with 23502, as in 0.2.1. PostgreSQL reports 23505.
- **Cause:** PostgreSQL builds the index before it validates NOT NULL. Here the order is the reverse.
- **Fix:** None yet.
- **Test:** `test_new_primary_key_reports_a_duplicate_before_a_null` in `tests/ddl/test_schema_changes.py`, an expected failure.
