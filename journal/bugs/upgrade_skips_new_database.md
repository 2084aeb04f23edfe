# A database that was created during an upgrade kept the previous extension

**Found by** the independent test of the operator's tools

**Symptom.** `CREATE DATABASE` copied `template1` after `mppctl` had listed the databases, and before it had updated that one. The command succeeded, and the new database lacked the
update's privileges and triggers.

**Cause.** `visit_databases` read `pg_database` once.

**Fix.** It reads the list again until that has no new database. A connection to a template waits for a running copy, so none is missed.

**Test.** `test_database_that_is_created_during_the_update_is_updated` in `tests/operations/test_upgrade_with_standby.py`.

**Cost.** One more query.
