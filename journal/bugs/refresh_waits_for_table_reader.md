# A build waited for the readers of the source table

- **Found by:** Independent testing of 0.3.0 (`reader_of_invalid_view_blocks_builder`, `waiting_build_blocks_builder`).
- **Symptom:** `REFRESH` waited for an open transaction that had queried only the view's table. A background build waited too, a
  minute at a time, and delayed all other objects.
- **Cause:** The planner locks the storage table of each candidate, and a build started by dropping that table.
- **Fix:** A build leaves the old table to its readers, and it is dropped once its lock is free.
- **Test:** `test_refresh_does_not_wait_for_a_reader_of_the_source_table` in `tests/derived/test_view_ddl.py`, and
  `test_build_does_not_wait_for_a_reader` in `tests/derived/test_maintenance_delays.py`.
- **Cost:** Both versions of the rows use disk space until those transactions end.
