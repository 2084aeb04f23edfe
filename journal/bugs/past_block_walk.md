# A walk over the blocks of a snapshot missed rows after a rewrite

- **Found by:** The independent test of the dense ctids.
- **Symptom:** Under `mpp.read_as_of`, a walk up to `pg_relation_size` returned 17,540 of 100,000 rows after `DELETE` and `VACUUM FULL`.
- **Cause:** The size covered the ctids of the current storage, and the scan read a retired one.
- **Fix:** The size also covers the ctids of the storage that the snapshot reads. `relpages` still describes the current table.
- **Test:** `tests/queries/test_past_block_walk_misses_rows.py`.
- **Cost:** A second request for the size of such a table.
