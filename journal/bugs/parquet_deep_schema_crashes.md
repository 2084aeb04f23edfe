# A deeply nested Parquet schema overflowed the stack

**Found by** the independent test of file formats. Cases: `parquet_deep_schema_crashes`.

**Symptom.** A file with 50,000 nested groups ended all sessions.

**Cause.** Arrow builds the schema by unbounded recursion.

**Fix.** `check_footer_limits` walks the footer with Thrift first, and refuses more than 256 levels. Thrift's limit on
list sizes was no alternative: it also bounds the row groups.

**Cost.** The footer is read twice.

**Test.** `tests/load/test_parquet_types.py`: `test_deep_schema_is_refused`.
