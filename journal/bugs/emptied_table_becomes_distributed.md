# SET ACCESS METHOD bypassed the refusal of ON COMMIT DELETE ROWS

- **Found by:** The independent test of writes, constraints and DDL.
- **Symptom:** The commit failed with a message about votes.
- **Cause:** Only CREATE TABLE was checked, and the catalog does not record the clause.
- **Fix:** The session remembers these tables, and refuses the statement.
- **Test:** `tests/ddl/test_implicit_rewrites.py`.
