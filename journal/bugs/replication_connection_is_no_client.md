# SQL on a replication connection skipped the rules for clients

Found by the independent test of replication, and by the review of its cause. Cases: `replication_connection_skips_commit_quorum`,
`replication_connection_reads_stale_standby`.

**Symptom.** With `replication=database`, a commit was acknowledged while all data nodes were down, and a read on the standby missed a commit.

**Cause.** Five places tested for a regular backend, but such a connection's WAL sender runs SQL too.

**Fix.** All use `is_client_session()`, and a replaced coordinator ends these sessions too. Logical decoding on the standby does not wait,
and the snapshot of a new slot is never advanced.

**Test.** `tests/clients/test_replication_connections.py`.

**Cost.** These sessions wait like all others.
