# A database without connections fails recover-shard with an unclear error

**Found by** the independent test of the fixes for old disks

**Symptom.** After a split, `mppctl recover-shard --accept-data-loss` failed with a connection error that named no
remedy. No release has this bug.

**Cause.** The new check for round-robin tables with dropped columns connects to each database.

**Fix.** The refusal stays, because such a database may have a table that would lose rows. It now names the database,
the reason and both remedies.

**Test.** `tests/replication/test_recovery_sources.py`, `test_database_without_connections_needs_force_after_a_split`.
