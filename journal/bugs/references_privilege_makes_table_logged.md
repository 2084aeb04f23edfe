# A role could make another role's UNLOGGED table logged

- **Found by:** The review of the fix for `unlogged_foreign_key_after_crash`, which introduced it.
- **Symptom:** A role with only REFERENCES rewrote an unlogged heap table as logged, by a foreign key from its own
  unlogged distributed table. So it did with the tables which that one references, without any privilege on
  them. Their rows then reached the WAL, the backups and the replication slots.
- **Cause:** The conversion checked no ownership, so that the key would be accepted as in PostgreSQL.
- **Fix:** The statement's role must own each table, which is checked before and after its lock. A conversion
  that is postponed to the commit checks the same role. Otherwise the statement gets 42501 with a hint.
- **Open:** key_to_unlogged_table_of_another_role: PostgreSQL accepts that key. Accepting it without the conversion
  lets a crash break the key, and making the referencing table a heap table lets a crash empty it. Deleting the
  referencing rows after a crash would lose committed rows, and a logged copy of the referenced keys would again put
  the other role's data into the WAL. The refusal changes nothing, and is the only safe outcome.
- **Test:** `test_only_its_owner_makes_a_table_logged`, `test_postponed_conversion_needs_the_ownership_of_all_tables`
  and the expected failure `test_key_to_the_unlogged_table_of_another_role` in `tests/ddl/test_implicit_rewrites.py`.
