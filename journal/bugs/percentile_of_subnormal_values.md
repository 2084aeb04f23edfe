# approx_percentile had no bound for subnormal values

- **Found by:** The independent test of SQL on the data nodes.
- **Symptom:** It returned 1e-320 for 8e-311.
- **Cause:** A bucket is a prefix of the bits, which for a subnormal value can be all zeros.
- **Fix:** Such a value is normalized first.
- **Test:** `tests/queries/test_approximate_aggregates.py`: `test_percentiles_are_within_their_bound`.
- **Cost:** None. The state has no bucket keys, so its format is unchanged.
- **Cases:** `percentile_of_subnormal_values`.
