# Parquet values were converted by the column's type alone

**Found by** the independent test of file formats. Cases: `parquet_utc_time_gets_session_zone`,
`parquet_uuid_type_is_ignored`, `parquet_invalid_string_becomes_uuid`, `parquet_bytea_array_does_not_load_back`.

**Symptom.** A UUID became raw bytes in `text` and hexadecimal in `jsonb`, any string of 16 bytes became a UUID, a UTC
time got the session's zone, and an exported `bytea[]` did not load. Epoch seconds could become a date of the year
170000.

**Cause.** The reader kept no logical type, and applied the element type of an array column to a whole string.

**Fix.** `SourceType` keeps the meaning of each leaf, and an unlisted logical type is an error. `can_convert` lists the
types that each target accepts. The target applies only to the value or the array's elements.

**Cost.** Three enumerators of `TargetType`, under cluster version 7.

**Test.** `tests/load/test_parquet_types.py`: `test_logical_types`, `test_values_without_a_conversion`,
`test_string_is_parsed_as_the_column_type`. `tests/load/test_export_formats.py`: `test_arrays_load_back_unchanged`.
