# A database without connections fails recover-shard with an unclear error

**Found by** the independent test of the fixes for old disks

**Symptom.** After a split, `mppctl recover-shard --accept-data-loss` failed with a connection error that named no
remedy. No release has this bug.

**Cause.** The new check for round-robin tables with dropped columns connects to each database.

**Fix.** The refusal stays, because such a database may have a table that would lose rows. It now names the database,
the reason and the remedy. [`--force` no longer skips it](repeated_split_divides_differently.md).

**Test.** `tests/replication/test_recovery_sources.py`, `test_database_without_connections_delays_the_recovery_after_a_split`.
