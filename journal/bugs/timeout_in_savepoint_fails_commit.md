# A timeout in a savepoint failed the COMMIT

**Found by** the record of clients' requests under faults. Cases: `timeout_in_savepoint_fails_commit`.

**Symptom.** After `UPDATE`, `SAVEPOINT`, a timeout and `ROLLBACK TO`, every later statement and the `COMMIT` failed
with 57014.

**Cause.** The statement in the savepoint awaited the deferred `UPDATE`. A buffer keeps each exception, so that no
handler hides a lost write.

**Fix.** `SAVEPOINT` completes the deferred writes first.

**Cost.** One round trip for a `SAVEPOINT` that follows such a write.

**Test.** `tests/transactions/test_interrupted_statements.py`: `test_timeout_in_a_savepoint_keeps_earlier_writes`.
