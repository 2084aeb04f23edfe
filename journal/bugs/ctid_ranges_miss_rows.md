# An extraction by ranges of ctid blocks misses most rows (open)

- **Found by:** The independent test of clients and connectors.
- **Symptom:** Of 100,000 rows, 8,441 were below block `pg_relation_size / 8192 + 1`. An extraction or backfill that walks
  the blocks up to that size skipped the others without an error.
- **Cause:** A ctid has the shard id in its high bits, so each shard starts 262,144 blocks after the previous one.
- **Fix:** A table scan fails with 0A000 if a filter ends a range at a block boundary at or after the table's size. Ranges
  with an open end, and those that end at a row's ctid, keep working and have all rows.
- **Still open:** A bound in a join condition, in `FILTER`, in `ANY` or in a row comparison, a test of the ctid's text, and an inclusive bound with an arbitrary offset,
  such as `(n,291)`, are not recognized.
- **Rejected:** Reporting a size that covers the ctids would make each shard 2 GB. Interleaving the shards makes ctids dense only
  with a stride that depends on the shard map, so a resize would change the ctids of all tables, and row ids still outgrow
  the size after updates. Refusing every range would break the clients that leave the last one open.
- **Test:** `tests/queries/test_ctids.py`; `test_block_ranges_in_a_join_miss_no_row` is the expected failure.
- **Cost:** One request for the table's size in each scan with such a bound. A client that walks the blocks up to `max(ctid)`
  is refused too.
