# A fault before the commit callback advanced the replication origin

**Found by** the independent test of the fixes for foreign tables and snapshots.

**Symptom.** `pg_replication_origin_xact_setup` failed beside a silent standby, or a deferred foreign key check beside a
restarted node. The origin then showed the aborted transaction.

**Cause.** Only the commit callback hid the position from the abort.

**Fix.** Every error that leaves the extension's C++ code outside a subtransaction clears the position.

**Test.** `tests/clients/test_origin_faults.py`.
