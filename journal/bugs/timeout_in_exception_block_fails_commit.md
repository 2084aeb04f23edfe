# A timeout that an exception block handles fails the COMMIT (open)

**Found by** the independent test of the fixes for foreign tables and snapshots.

**Symptom.** After an `UPDATE` and a block with `EXCEPTION WHEN query_canceled`, the `COMMIT` fails with 57014.

**Cause.** The block's query awaits the deferred write. No hook precedes a PL/pgSQL block, as one does `SAVEPOINT`.

**Fix.** None has been tried. The wait could be resumed, unless it was interrupted between a conflict and the write's
repetition.

**Test.** `tests/transactions/test_interrupted_statements.py`:
`test_timeout_in_an_exception_block_keeps_earlier_writes`, an expected failure.
