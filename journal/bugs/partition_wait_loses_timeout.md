# Partition DDL that waits for a derived table loses a timeout or a cancel

**Found by** the independent test of the fixes for loads and derived tables

**Symptom.** `TRUNCATE` of a partition kept waiting after `statement_timeout` or `pg_cancel_backend`, and then removed
the rows. No release has this bug: the fix of the deadlocks of partition DDL caused it.

**Cause.** `wait_for_lock` ended each wait with a short `lock_timeout`, and discarded that error. PostgreSQL reports one
error for all pending cancels.

**Fix.** The wait has its own timer, and records `SIGINT` separately. It discards the error only if the timer alone
caused it.

**Test.** `tests/derived/test_partition_wait_interrupts.py`.
