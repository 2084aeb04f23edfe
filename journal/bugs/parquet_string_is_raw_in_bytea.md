# A Parquet string was not parsed for a `bytea` column

- **Found by:** A comparison of the loader with the manual.
- **Symptom:** The string `\x01ff` was stored as its six characters, whereas CSV, JSON lines and a cast give two bytes.
- **Cause:** The formatter wrote every value in hexadecimal for that column type, whatever its type in the file.
- **Fix:** Only binary values and UUIDs are written in hexadecimal.
- **Test:** `test_only_a_string_is_parsed_for_bytea` in `tests/load/test_parquet_types.py`.
- **Cost:** A string with a backslash gets another value than in 0.3.0, or is an error. A node that still runs 0.3.0 during an upgrade keeps the old rule.
