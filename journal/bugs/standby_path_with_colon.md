# A standby could not be created in a path with a colon

**Found by.** The follow-up of a lead from the review of mppctl.

**Symptom.** `start --standby` failed with "could not load SSL engine".

**Cause.** libpq reads an `sslkey` with a colon as `ENGINE:KEY`, and mppctl passed an absolute path.

**Fix.** It names the directory by a descriptor in `/proc/self/fd`. The servers and `pg_basebackup`
already used relative paths.

**Test.** `test_standby_in_a_path_with_a_colon`.
