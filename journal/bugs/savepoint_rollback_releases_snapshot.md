# A rollback to a savepoint released the past snapshot

**Found by.** The follow-up of earlier tests' leads. Cases: `savepoint_rollback_releases_snapshot`.

**Symptom.** After the snapshot's drop, each later query of the transaction raised 72000.

**Cause.** The pin belonged to the subtransaction of the first query.

**Fix.** It belongs to the top-level transaction.

**Test.** `tests/transactions/test_snapshot_retention.py`: `rollback_to_a_savepoint_keeps_the_past_snapshot`.

**Cost.** None.
