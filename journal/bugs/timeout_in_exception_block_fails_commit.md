# A timeout that an exception block handled failed the COMMIT

**Found by** the independent test of the fixes for foreign tables and snapshots.

**Symptom.** After an `UPDATE` and a block with `EXCEPTION WHEN query_canceled`, the `COMMIT` failed with 57014.

**Cause.** The block's query awaited the deferred write, and a buffer kept each exception, so that no handler hides a lost write.

**Fix.** A buffer that has sent all its rows does not keep a cancel that interrupts the wait for a reply. Its next flush resumes that wait.
Every other error is still kept.

**Cost.** None.

**Test.** `tests/transactions/test_interrupted_statements.py`: `test_timeout_in_an_exception_block_keeps_earlier_writes`.
