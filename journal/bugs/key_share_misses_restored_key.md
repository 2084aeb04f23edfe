# FOR KEY SHARE misses a key that was changed and restored (open)

**Found by** the independent test of row locks

**Symptom.** Another transaction changes a unique column of a row and changes it back, after the query's snapshot. The
query locks the row and returns the snapshot's version. PostgreSQL returns the newest one, or raises 40001 at REPEATABLE
READ. The key is intact and stays locked.

**Cause.** `lock_key` compares the first and the last version. A deletion does not record whether it changed a key.

**Fix.** None has been tried. Cleanup may remove the versions in between, so an exact answer needs a stored mark.

**Test.** `tests/writes/test_key_share_own_changes.py`: `test_key_share_after_two_concurrent_updates`, with an expected
failure.
