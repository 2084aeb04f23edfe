# A subscription skipped a transaction that failed in a deferred trigger

**Found by** the independent test of clients and connectors.

**Symptom.** The trigger ran a bulk modification, which failed or waited for a lock. The restarted worker continued
after the publisher's transaction.

**Cause.** The worker sets the origin's position before the deferred triggers run, and PostgreSQL advances the origin at
the abort of any subtransaction with an xid. A bulk modification has one.

**Fix.** `run_in_subtransaction` hides the position during its rollback.

**Test.** `tests/clients/test_subscription_retries.py`.
