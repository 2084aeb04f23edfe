# approx_count_distinct was 45% too high for packed pairs

- **Found by:** The independent test of SQL on the data nodes.
- **Symptom:** `(a << 32) + a` gave about 72,000 for 50,000 values.
- **Cause:** The sketch used the shard hash, whose low bits are poorly mixed if the halves of a value are equal.
- **Fix:** The plan hashes the hash again. A change in the sketch itself would make nodes of two releases disagree
  during a rolling upgrade.
- **Test:** `tests/queries/test_approximate_aggregates.py`: `test_distinct_counts_are_within_their_bound`.
- **Cost:** One more hash per value. Estimates above 1,024 differ from those of 0.3.0.
- **Cases:** `distinct_count_of_packed_pairs`.
