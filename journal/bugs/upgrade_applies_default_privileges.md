# Default privileges change the extension's objects in an upgrade

- **Found by:** The independent test of backup, restore and upgrade.
- **Symptom:** After the upgrade to 0.3.0, the grantee of default privileges on tables can empty the internal tables. With
  `EXECUTE` revoked by default, ordinary roles cannot read `mpp.snapshots`.
- **Cause:** `99_privileges.sql` only revoked, and only what `pg_init_privs` listed. An object on which no script runs
  `GRANT` or `REVOKE` has no entry there.
- **Fix:** The script compares each object's initial privileges with those of a new database, and grants and revokes the
  difference. A function without an entry still has its initial privileges if its catalog row has the `xmin` and `cmin` of
  its membership; otherwise a user has chosen them, and they stay.
- **Test:** `test_upgraded_database_has_the_privileges_of_a_new_one` in `tests/operations/test_upgrade_catalogs.py`, and
  `tests/clients/test_internal_tables.py`.
- **Cost:** A role that had `SELECT` on a view in `mpp` only through default privileges, after a revocation from `PUBLIC`,
  needs a grant.
- **Cases:** `upgrade_grants_internal_tables`, `upgrade_withholds_public_functions`.
