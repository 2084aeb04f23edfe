# A failed commit advanced the replication origin

**Found by** the independent test of clients and connectors.

**Symptom.** A `COMMIT` after `pg_replication_origin_xact_setup` failed for a restarted node, and the origin then showed
its position. A subscription with a temporary table that was terminated in its commit skipped the transaction.

**Cause.** PostgreSQL advances the origin at an abort too. It never waits or fails between that call and the commit
record, but the votes do.

**Fix.** The position is hidden during the commit callback, and returns only if that succeeds.

**Test.** `tests/clients/test_origin_progress.py`.
