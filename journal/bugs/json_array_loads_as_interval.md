# A JSON array loaded into an interval as seconds

- **Found by:** The independent test of the fix for JSON numbers.
- **Symptom:** `{"delay": [1500]}` was stored as 25 minutes in an `interval` column, and as 15:00 in a `time` column.
- **Cause:** A scalar column gets the JSON text of an array or object, and PostgreSQL's input functions of these types ignore brackets.
- **Fix:** An array or object is an error for a date, time, timestamp or interval, as it already was in Parquet.
- **Test:** `test_array_or_object_is_no_time` in `tests/load/test_json_lines.py`.
- **Cost:** None.
