# mppctl ran other roles' functions as the superuser

Found by the independent test of access guards.

**Symptom.** A role with CREATE on `public` overloaded `format`, and `mppctl status` ran it as `postgres`. The
upgrade did the same in every database, and `ALTER DATABASE SET role` made it fail
(`upgrade_database_settings`). Default privileges of the superuser also granted `mpp.set_data_nodes` and the
backup functions.

**Cause.** mppctl's sessions took `search_path` and `role` from the database. The extension's script revoked
only from PUBLIC.

**Fix.** Every session overrides those settings. The script, and the update script, end by revoking what
`pg_init_privs` shows to come from default privileges; the extension therefore needs PL/pgSQL.
The fixed path broke users' event triggers, as the review of the fix found, so the sessions also turn those off.

**Test.** `tests/operations/test_mppctl_privileges.py`.
