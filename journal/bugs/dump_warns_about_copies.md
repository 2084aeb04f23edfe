# pg_dump warns of a dependency loop for each copy

- **Found by:** The independent test of copies and views, and that of backup and restore.
- **Symptom:** Each dump prints "could not resolve dependency loop". The dumps were right.
- **Cause:** The storage table had an internal dependency on the index, and `pg_dump` orders all tables before all indexes.
- **Fix:** The dependency has the kind of an extension's member. PostgreSQL drops and protects the table in the same way, and
  `pg_dump` does not read that kind. Dropping the table from a hook instead would repeat the rules of `CASCADE`.
- **Test:** `tests/derived/test_dump_states.py`.
- **Cost:** Set only under cluster version 7. An existing copy gets it from its rebuild after the upgrade.
- **Cases:** `dump_warns_about_copies`, `dump_warns_of_dependency_loop`.
