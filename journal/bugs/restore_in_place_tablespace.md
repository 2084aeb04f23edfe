# A backup with an in-place tablespace could not be restored

**Found by.** The independent test of the operator's tools.

**Symptom.** The backup succeeded, but the restored coordinator's recovery ended with a PANIC.

**Cause.** PostgreSQL's recovery of a backup accepts a directory in `pg_tblspc` only with
`allow_in_place_tablespaces`, and the session that created the tablespace had set that only for itself.

**Fix.** `restore` stores the setting if the backup has such a directory. Refusing the backup would not have
helped those that exist.

**Test.** `test_in_place_tablespace_is_restored`.
