# A JSON key of over 63 bytes loaded as NULL

**Found by** a lead of the independent test of file formats

**Symptom.** A column that was created with the name of a long key stayed NULL, without an error.

**Cause.** PostgreSQL truncates the column's name, and the key was compared in full.

**Fix.** JSON keys and Parquet columns without an exact match are truncated in the same way. Two such keys for one
column are an error.

**Cost.** None.

**Test.** `tests/load/test_json_lines.py`: `test_key_matches_its_truncated_column`.
