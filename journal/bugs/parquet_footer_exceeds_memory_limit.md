# A Parquet footer of 6 MB took 2.1 GB

**Found by** the independent test of the fixes for files.

**Symptom.** A constructed footer with two million column chunks exceeded a limit of 256 MB.

**Cause.** Thrift decodes the footer outside Arrow's pool, and limits only each list.

**Fix.** `check_footer_limits` adds up the lists first, and applies the pool's limit.

**Test.** `tests/load/test_parquet_types.py`: `test_large_footer_is_refused`.
