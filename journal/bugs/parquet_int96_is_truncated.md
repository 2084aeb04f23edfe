# INT96 timestamps were truncated

**Found by** the independent test of file formats. Cases: `parquet_int96_is_truncated`.

**Symptom.** One instant loaded as 31 December from INT96, and as 1 January from INT64.

**Cause.** Arrow divides the nanoseconds by 1,000.

**Fix.** The column is also read in nanoseconds. Those overflow outside 1677 to 2262, but their difference from the
microseconds is exact modulo 2^64, and decides the rounding.

**Cost.** An INT96 column is decoded twice.

**Test.** `tests/load/test_parquet_types.py`: `test_int96_is_rounded_as_int64`.
