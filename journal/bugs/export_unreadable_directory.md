# An export to a write-only directory failed

- **Found by:** The independent review of the fixes for functions and cleanup. No release has it.
- **Symptom:** `COPY TO ... (ON_NODES)` reported an error after it had replaced the files.
- **Cause:** Flushing the directory opens it for reading.
- **Fix:** As in PostgreSQL, a directory that cannot be opened is not flushed.
- **Test:** `test_export_needs_no_readable_directory` in `tests/load/test_export_faults.py`.
