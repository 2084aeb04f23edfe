# A JSON number of milliseconds loaded as an interval of seconds

- **Found by:** A lead of the independent test of file formats.
- **Symptom:** `{"delay": 1500}`, as pandas writes a duration of 1.5 s, loaded into an `interval` column as 25 minutes, and into a `time` column as 15:00.
- **Cause:** The number was parsed as the column's type, although JSON gives it no unit.
- **Fix:** As in Parquet, a number is an error for `interval`, `time` and `timetz`. The lead's other half was no bug: a Parquet duration has
  the unit of the file's Arrow schema, and is an error without that schema.
- **Test:** `test_number_is_no_duration` in `tests/load/test_json_lines.py`, `test_duration_has_its_unit` in `tests/load/test_parquet_types.py`.
- **Cost:** A number of seconds must now be a string, or be loaded into a numeric column.
