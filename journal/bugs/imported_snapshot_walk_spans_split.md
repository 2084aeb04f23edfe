# A parallel extraction by ctid ranges missed and repeated rows across a split

- **Found by:** The independent test of queries and clients.
- **Symptom:** Sessions imported one exported snapshot, and each read a range of blocks. After a resize from 2 to 8 nodes between two ranges, 52,038 of 100,000 rows were missing
  and 14,624 repeated, without an error. In PostgreSQL the exporter's lock keeps the ctids. With a snapshot of one transaction, the walk [fails](split_changes_ctid.md).
- **Cause:** The shards of a transaction's first read of ctids were known only to its session.
- **Fix:** Each transaction publishes the number of shards at its first query, and an importer adopts the exporter's, which the snapshot's name identifies. Once a
  transaction with a shared snapshot has named a distributed table's `ctid`, its reads of row locators fail with 40001 if that number has changed.
- **Rejected, not built:** Failing every read of locators with a shared snapshot. PostgreSQL's executor reads them in each table scan, also for a query without `ctid`.
- **Limits:** The snapshot of a new replication slot has no query, so each importer starts with the shards of its own first query.
- **Test:** `tests/queries/test_imported_snapshot_walk_spans_split.py`.
- **Cost:** The reads fail even if all of them follow the split. One write to shared memory for each transaction.
