# An attached temporary table was not converted to heap

- **Found by:** The follow-up of SQL leads.
- **Symptom:** ATTACH PARTITION failed with 0A000.
- **Cause:** Only the altered table and its children were converted.
- **Fix:** The attached table is.
- **Test:** `tests/queries/sql_cases/attach_temporary_expression_index.sql`.
