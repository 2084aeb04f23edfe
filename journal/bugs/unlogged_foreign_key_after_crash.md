# A crash emptied the referenced table, but not the referencing one

- **Found by:** The follow-up of cluster leads.
- **Symptom:** All rows of an unlogged distributed table violated their foreign key.
- **Cause:** PostgreSQL allows a key between unlogged tables because it empties both.
- **Fix:** The referenced heap table becomes logged, with a notice. Emptying the distributed table would
  lose commits, and refusing the key made restores lose it.
- **Tried:** Running `SET LOGGED` failed beside an open cursor or
  pending triggers, and in a cycle of foreign keys. It also made the table look empty to older snapshots.
  The table is now copied as by `VACUUM FULL`, at the commit if it is in use.
- **Regression:** The review of the fix found logged_table_refuses_later_key: a table that had become logged
  refused a later key to an unlogged one (42P16), so a restore lost it. That table now becomes logged first.
- **Remainder:** later_key_beside_cursor: that later key still got 42P16 while its referenced table had an open
  cursor or pending triggers, because PostgreSQL checks the persistence at once. The referencing table, which
  `ALTER TABLE` requires to be unused, is now unlogged during that statement, and the referenced one becomes
  logged at the commit. This costs two more copies of the referencing table.
- **Remainder:** unlogged_key_of_release_2: the upgrade left a key that an earlier release had stored. The update
  script now runs the same conversion for each such key, which costs a copy of the referenced tables and their WAL.
  That alone failed the upgrade from 0.1.0 if the heap table references a distributed one in turn, whose conversion
  needs the data nodes. `mppctl` therefore converts such a database once they are usable.
  The review of that fix found that a publication of all tables then failed every start. A permanent error now leaves
  the table unlogged, with a warning (`test_table_that_cannot_become_logged_does_not_block_the_upgrade`).
  A lock timeout still fails the start (`test_locked_referenced_table_fails_the_upgrade_until_it_is_repeated`).
  `test_upgrade_makes_a_referenced_table_logged` in `tests/operations/test_upgrade.py` shows it.
- **Remainder:** After that warning, or a manual update, a crash still emptied the table. The update to 0.3.0 repeats the
  conversion and fails instead. `mppctl` runs it after all databases are updated, and a marker file makes each start repeat it until it
  succeeds. A restore only warns, since a backup's publication cannot be dropped. A commit that writes the referencing table fails meanwhile.
- **Test:** `tests/ddl/test_implicit_rewrites.py`.
