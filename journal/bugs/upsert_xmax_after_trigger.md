# An upsert reported updated rows as inserted

- **Found by:** The independent test of writes, constraints and DDL.
- **Symptom:** `RETURNING xmax = 0` was true if a trigger locked another row.
- **Cause:** Only the last locked version was remembered.
- **Fix:** The transaction keeps a bitmap of them for each table.
- **Test:** `tests/queries/sql_cases/upsert_xmax_after_trigger.sql`.
