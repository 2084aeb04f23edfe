# A restored copy consumed the original's subscription

Found by the independent test of the operator's tools.

**Symptom.** The original lacked 100 of 102 published rows after a rehearsal.

**Cause.** The copy started with its subscriptions enabled, and advanced the shared slot.

**Fix.** `restore` disables them in single-user mode before the first start, as `pg_restore` leaves them.

**Test.** `test_restored_subscriptions_are_disabled`.
