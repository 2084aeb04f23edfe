# A restore wrote to the original's tablespace

Found by the independent test of the operator's tools.

**Symptom.** A tablespace was created during the backup. A restore on the same machine replayed WAL into its
directory.

**Cause.** Tablespaces were checked only at the start.

**Fix.** `backup`, `verify-backup` and `restore` refuse WAL that has a tablespace record.

**Test.** `test_tablespace_that_is_created_meanwhile_fails_the_backup`.
