# A build failed for a row that its transaction had deleted

- **Found by:** The independent test of copies and the life cycle of derived tables.
- **Symptom:** `CREATE MATERIALIZED VIEW` raised 22P02 for a deleted row.
- **Cause:** The base has none of the transaction's writes.
- **Fix:** If an expression fails after a write to a source, the view stays invalid, and a worker builds it after the
  commit.
- **Test:** `tests/derived/test_rewrite_properties.py`:
  `test_build_ignores_the_error_of_a_row_that_its_transaction_has_deleted`.
- **Cost:** In such a transaction, the error of a remaining row is raised by the view's readers instead.
- **Cases:** `build_fails_on_own_deleted_row`.
