# A volatile WHERE failed a load with REJECT_TABLE

**Found by** the independent test of the fixes for files.

**Symptom.** `WHERE random() < 0.5` and a NULL for a NOT NULL column raised 23502. No release has this bug.

**Cause.** `RowReader` evaluated the filter, and passed an excluded row to PostgreSQL, which evaluated it again.

**Fix.** `RowReader` skips that row itself.

**Cost.** `pg_stat_progress_copy` does not count such a row as excluded.

**Test.** `tests/load/test_reject_table.py`: `test_where_clause_is_evaluated_once`.
