# A walk over the blocks of a snapshot missed rows across a split

- **Found by:** The independent test of the fix of [past_block_walk](past_block_walk.md).
- **Symptom:** Under `mpp.read_as_of`, a transaction read `pg_relation_size` of a table that had since been truncated or rewritten. After a
  resize, its walk returned 57,483 of 100,000 rows instead of raising 40001.
- **Cause:** The size function recorded the shards only for the current storage, and the scan checked those of the retired one.
- **Fix:** It records them for each storage that it measures.
- **Test:** `tests/queries/test_past_block_walk_spans_split.py`.
- **Cost:** One more entry in the transaction's memory for such a table.
