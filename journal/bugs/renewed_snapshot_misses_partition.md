# A renewed snapshot missed a new partition

**Found by** the independent test of the fixes for foreign tables and snapshots.

**Symptom.** A `COPY` or `REFRESH` that had waited for a rewrite returned 100 of 300 rows. No release has this bug.

**Cause.** It paired its new snapshot with the partitions of the old plan, and rows had moved to a new one.

**Fix.** The query is planned again with the new snapshot; see [waiting_utility_query_fails](waiting_utility_query_fails.md).

**Test.** `tests/ddl/test_renewed_snapshots.py`.
