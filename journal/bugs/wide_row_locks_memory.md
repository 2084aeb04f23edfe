# Row locks returned unbounded replies

- **Found by:** The independent test under stress.
- **Symptom:** A foreign key check of 4,000 rows of 400 kB took 1,730 MB in the session.
- **Cause:** Requests were bounded by rows, and returned all values.
- **Fix:** A request has a limit in bytes (a protocol change), and the session reads further values on
  demand. The same check takes 70 MB.
- **Test:** `tests/queries/test_wide_values.py`.
