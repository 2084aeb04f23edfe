# A starting view worker misses a reload of the configuration

- **Found by:** A new test that turns `mpp.enable_view_maintenance` on just after a start.
- **Symptom:** In one run, the scheduler built nothing for 60 s after the reload, and logged no error.
- **Cause:** PostgreSQL sets `SIGHUP` to be ignored in a new background worker, which discards a signal that arrived after
  the fork. This is from reading the code; the interval cannot be widened from outside.
- **Fix:** Each worker reads the configuration once after it has installed its handler.
- **Test:** `test_damaged_storage_table_is_rebuilt` in `tests/derived/test_damaged_catalog_files.py` meets the race only by
  chance.
- **Cost:** A new worker can apply an edit of the configuration before its reload.
