# `**` loaded the files of one depth

- **Found by:** A comparison with DuckDB.
- **Symptom:** `COPY FROM 'dir/**/*.csv'` succeeded with a part of the rows.
- **Cause:** `glob()` reads `**` as `*`.
- **Fix:** `file_glob.cc` walks directories and object listings by one rule. It follows links, but visits each directory once.
- **Test:** `test_globs.py`
