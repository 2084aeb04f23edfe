# A recovery across a split can divide a round-robin table differently (open)

- **Found by:** The independent test of the recovery fixes.
- **Symptom:** After `DROP COLUMN` of the distribution column, a resize and a recovery from a disk from before it, a table of 20,000
  distinct rows had 20,288, of which 19,520 were distinct. The command had not announced that.
- **Cause:** A split divides a table round-robin if its newest segment has no distribution columns. The old disk lacks the later
  segments, and nothing records the decision. The layout does not record a shard's parent either, so an abandoned split into fewer
  parts can be taken for the real one (read, not reproduced).
- **Fix:** Before any change, `mppctl recover-shard` warns of both cases. It names the round-robin tables that have a dropped column,
  and goes on only with `--force`, so that the operator can keep a copy of the disk.
- **Still open:** A forced recovery loses and duplicates such rows. The layout would have to record the parts and the round-robin
  tables of each split, and that could not cover the splits of earlier releases.
- **Test:** `tests/replication/test_repeated_split_loses_rows.py`; `test_table_without_its_distribution_column_keeps_its_rows[True]` is
  the expected failure.
- **Cost:** The catalog does not tell which dropped column was a distribution column, so unaffected tables can be named too.
