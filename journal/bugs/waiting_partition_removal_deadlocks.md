# A partition's removal that waits for a reader deadlocks because of a view (open)

**Found by** the independent test of the fixes for loads and derived tables

**Symptom.** `TRUNCATE` or `DROP` of a partition waits for a reader, which then runs `ATTACH PARTITION` or `ANALYZE` on
the parent. One of them fails with 40P01. Without a view, both succeed.

**Cause.** `maintain_derived_tables` keeps SHARE UPDATE EXCLUSIVE on the parent while PostgreSQL waits for the
partition's exclusive lock.

**Fix.** None has been tried.

**Test.** `tests/derived/test_waiting_partition_removal.py`, with expected failures.
