# A split changed the ctids within a transaction

**Found by.** The independent tests of the data nodes and of the operator's tools
(`ctid_after_split`), and the history check (`split_skips_deferred_rows`,
`split_skips_deleted_rows`).

**Symptom.** The usual removal of duplicates by `ctid` deleted a whole table during a resize. A bulk
UPDATE, DELETE or MERGE skipped rows that another transaction had updated.

**Cause.** A row locator contains the shard id, a split gives every row a new one, and each scan
reads the shard map anew. A bulk modification compared the locators of its first rows, read before
the split, with those of its deferred rows.

**Fix.** `note_locator_reads` records the shards at a transaction's first read of a table's
locators, and raises 40001 if a later such read uses another shard. A transaction that only reads
can now fail too, if it reads `ctid` or samples the same table before and after a split. A shard
lock for readers was rejected, because a long report would then block the resize.

**Test.** `test_transaction_sees_one_ctid_for_each_row`, `test_statement_sees_one_ctid_for_each_row`
and `test_bulk_modification_across_a_split_skips_no_row` in `tests/replication/test_split_races.py`.

The review of the fix found that a lookup by unique key, which runs no plan, still showed a second
`ctid` (`key_path_shows_second_ctid`). `route_keys` now makes the same check; see
`test_key_lookup_finds_no_row_under_a_second_ctid`.
