# A recovery across a split divided a round-robin table differently

- **Found by:** The independent test of the recovery fixes.
- **Symptom:** After `DROP COLUMN` of the distribution column, a resize and a recovery from a disk from before it, a table of 20,000
  distinct rows had 20,288, of which 19,520 were distinct. A resize from 1 to 2 nodes that was replaced by one to 4 had the same effect
  on any round-robin table.
- **Cause:** A split divides a table round-robin if its newest segment has no distribution columns. The old disk has other segments,
  and nothing recorded the decision. The layout did not record a shard's parent either, so an abandoned split was taken for a real one.
- **Fix:** `ClusterLayout::splits` records the source, the parts and the round-robin tables of each split, in the change that publishes
  it. A recovery repeats exactly that. It prefers the unsplit replica to the part of an abandoned attempt. A split also divides the
  whole table by origin once `VACUUM` has rewritten any of its segments, since the record has one rule for each table.
- **What no record can cover:** The splits of releases up to 0.3.0. The bucket ranges of a split into 2 and then 4 parts equal those of
  an abandoned and a real one, and `VACUUM` erases from the surviving parts which rule made them. Only for shards that descend from such
  a split does `recover-shard` still warn, and require `--force` beside a round-robin table with a dropped column. That check now ignores
  a database whose `DROP DATABASE` was interrupted.
- **A gap in the first fix:** A disk on which `VACUUM` had cleared the distribution columns could not repeat a split by hash, which other
  replicas had made, and the guard no longer applied. The segments still store the dropped column, so the record now also has the columns of
  each hashed table.
- **Tests:** `tests/replication/test_repeated_split_loses_rows.py`; `SplitHistoryTest.RepeatsTheRecordedSplitsAndNoAbandonedOne` is seeded.
  `test_split_by_an_earlier_release_is_repeated` is an expected failure.
- **Cost:** The layout grows by about 25 bytes for each split, and by 8 for each round-robin and about 16 for each hashed table that a split has met.
