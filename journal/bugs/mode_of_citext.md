# mode() counted each spelling of a citext value

- **Found by:** The independent test of expressions and functions.
- **Symptom:** It returned a value with 2 rows instead of one with 3 spellings.
- **Cause:** The count was partitioned by the value's bytes.
- **Fix:** It is partitioned by the sort key.
- **Test:** `tests/queries/sql_cases/mode_of_citext.sql`.
