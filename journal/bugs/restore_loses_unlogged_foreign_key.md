# A restore lost a foreign key between unlogged tables

- **Found by:** The independent review of the fixes for writes. No release has it.
- **Symptom:** A plain dump with a chain of unlogged tables was restored without one of its keys.
- **Cause:** The first fix of `unlogged_foreign_key_after_crash` refused a key to an unlogged heap
  table.
- **Fix:** The referenced heap table becomes logged.
- **Test:** `test_referenced_heap_table_becomes_logged` and
  `test_chain_of_unlogged_tables_survives_a_crash` in `tests/ddl/test_implicit_rewrites.py`.
