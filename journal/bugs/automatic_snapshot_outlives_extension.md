# An automatic snapshot outlived the extension

**Found by.** The independent test of time travel. Cases: `automatic_snapshot_outlives_extension`.

**Symptom.** One that was created during `DROP EXTENSION` retained the deleted rows of all databases for good.

**Cause.** The history worker skipped a database without the extension.

**Fix.** It drops all automatic snapshots there, also those that release 0.3.0 has left. It no longer waits for the lock of `DROP
EXTENSION`.

**Test.** `tests/transactions/test_snapshot_retention.py`: `automatic_snapshot_expires_without_the_extension`.

**Cost.** None.
