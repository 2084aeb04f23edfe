# Deferred Parquet rows filled the session's memory

**Found by** the independent test of file formats. Cases: `parquet_deferred_rows_fill_coordinator`.

**Symptom.** With one invalid `jsonb` value in 2,000 rows, a file of 9 MB made the session grow by 1.2 GB.

**Cause.** The reports of later row groups waited in memory for the earliest one, and only their chunks were counted.

**Fix.** `PendingReports` writes all but 32 MB to a temporary file, and the session accepts one report at a time. It
cannot stop receiving instead, because the earliest report shares a stream with later ones.

**Test.** `tests/load/test_load_memory.py`: `test_deferred_row_groups_memory`.
