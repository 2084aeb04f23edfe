# A statement that waited for an exchange of tables read neither

- **Found by:** The independent test of clients. The fix for `attach_during_statement` had introduced
  it; release 0.2.0 only raises errors after a DROP or TRUNCATE.
- **Symptom:** A statement that waited for DETACH and ATTACH of a subpartition, or for NO INHERIT and
  INHERIT, lacked the rows of that member, also in `INSERT ... SELECT`. So did one that waited for a move
  of rows out of a default partition, which release 0.2.0 has too, or for SET ACCESS METHOD.
- **Cause:** A scan reads the members that are both planned and current. A cached plan did not lock its
  members before its validation, and the analysis listed children before it waited for them.
- **Fix:** The members are in the plan's range table, and the analysis lists them until all are
  locked. The statement thus reads the new child, where PostgreSQL may still read the old one.
- **Test:** `test_statement_that_waits_for_an_exchange_reads_one_of_its_tables` in
  `tests/queries/test_statement_binding.py`.
