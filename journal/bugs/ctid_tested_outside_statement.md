# A walk over ctid blocks that no statement shows missed rows

- **Found by:** The first fix of [ctid_ranges_miss_rows](ctid_ranges_miss_rows.md). The independent test of queries found the same in an inlined function over a view.
- **Symptom:** A client that assumed that all blocks are below the table's size missed rows without an error if it tested the ctids after
  fetching or storing them, subtracted an open range with `EXCEPT` or `NOT EXISTS`, or read a table that had grown.
- **Cause:** Block numbers exceeded the size, and these statements equal those of correct clients.
- **Fix:** Every row's block is now below the size.
  - A ctid interleaves the shards. The shard ids between two powers of two share 2,340 offsets of each block, so the stride depends
    only on the row's own shard id, and not on the shard map. A block has 2,340 to 4,680 row versions of an even table.
  - The nodes report each shard's highest row id with its bytes. `pg_relation_size` and `relpages` are the greater of the bytes and the blocks.
    They include the transaction's own rows, and a change of placement no longer sets `relpages` to 1.
  - A transaction that has read the size raises 40001 if it reads ctids after a split.
  - Offsets start at 32,769, above those of release 0.3.0. A ctid that a client has kept across the upgrade therefore names no other row.
  - The guard's tracing of values, its memory of reported sizes and its control of inlining are deleted.
- **Clients,** from their sources: Airbyte and DuckDB end their ranges at offset 0, and PeerDB uses offsets up to 65,535. Airbyte and PeerDB read `pg_relation_size`.
- **Remains:** [A heap's offsets](ctid_offsets_of_heap.md).
- **Test:** `tests/queries/test_ctids.py`, where the forms that were refused now return all rows, `test_random_ctid_ranges.py` and `test_ctid_bound_in_function_over_view.py`.
- **Cost:** The upgrade changes every ctid. `pg_relation_size` exceeds the bytes of a table that has under 2 to 4 bytes for each row version that it has ever had.
  A split keeps the row ids, and the independent test measured 3.5 bytes on one node and 28 after growing to eight.
  A shard with an id above 1,023 has ctids that are valid in all sessions for 2^30 to 2^32 row ids instead of 2^33. The size omits
  the ctids on a data node that still runs 0.3.0, which the documented order of an upgrade rules out.
