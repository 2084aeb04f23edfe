# FETCH 0 crashed the coordinator

- **Found by:** The independent test of writes, constraints and DDL.
- **Symptom:** Any role could end all sessions with a FOR UPDATE cursor. One FETCH 0 also made the next
  FETCH lock all rows.
- **Cause:** A run without movement looked like a first run to completion, so the read-ahead was
  installed twice and called itself.
- **Fix:** Such a run installs nothing, and a second installation does nothing.
- **Test:** `tests/writes/test_row_read_ahead.py`.
