# A renewed snapshot missed a new partition

**Found by** the independent test of the fixes for foreign tables and snapshots.

**Symptom.** A `COPY` or `REFRESH` that had waited for a rewrite returned 100 of 300 rows. No release has this bug.

**Cause.** It paired its new snapshot with the partitions of the old plan, and rows had moved to a new one.

**Fix.** A plan with a partitioned table or an inheritance parent keeps its snapshot, and so fails with 40001.

**Test.** `tests/ddl/test_renewed_snapshots.py`.
