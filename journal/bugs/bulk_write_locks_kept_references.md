# Bulk modifications locked the rows of unchanged references

- **Found by:** The independent test of clients and SQL.
- **Symptom:** A bulk upsert, a MERGE with an INSERT action, or a second bulk UPDATE in a transaction took
  FOR KEY SHARE on every referenced row. Until its commit, `FOR UPDATE SKIP LOCKED` skipped those rows.
- **Cause:** One flag decided whether all foreign keys of all written rows were checked.
- **Fix:** The claim of a row tells which assigned columns of foreign keys it changes, and whether its old version
  is the transaction's own. The nodes report only the values that PostgreSQL would check. The plan's encoding
  has new fields.
- **Test:** `tests/writes/test_kept_references.py`.
