# Other roles read and write the internal tables

- **Found by:** The independent test of access rules.
- **Symptom:** A member of `pg_write_all_data` edits `mpp.retired_storages`, and then clones any table. A subscription
  deletes a view's state. A member of `pg_read_all_data` reads a hidden value in a view's last error.
- **Cause:** Each table had its own part of the protection.
- **Fix:** The permission hook and the hook of `TRUNCATE` refuse writes to every table of the extension and every storage
  table. Row security hides their rows. A subscription passes neither hook, and `BYPASSRLS` evades row security, so the
  tables in `mpp` have a trigger, and a subscription cannot search `pg_mpp_derived`.
- **First attempt:** `ALTER TABLE ... ENABLE ROW LEVEL SECURITY` deadlocked with the builder in an upgrade. The script now takes no
  lock that conflicts with a reader, and `mppctl` repeats the update after a deadlock.
- **Test:** `tests/clients/test_internal_tables.py`.
- **Cost:** A superuser cannot change the rows of the two tables with SQL either.
- **Cases:** `retired_storages_writable`, `write_all_data_deletes_retired_storages`, `subscription_writes_derived_state`,
  `state_table_shows_last_error`.
