# Logical replication

## Problem

Both directions lost rows without an error. A publication sent no change of a distributed table,
because the coordinator's WAL has none. A subscription with `REPLICA IDENTITY FULL` searched a
non-unique index, which is empty, and logged every UPDATE and DELETE as a missing row.

## Subscribing

| Option | Result |
|---|---|
| Hide the indexes from the apply worker | Correct, but each changed row then reads the whole table |
| Answer the index scan with a query that the planner distributes (chosen) | The data nodes filter, with the index's own equality operators |

The worker's sequential search uses a dirty snapshot. The latest MVCC snapshot replaces it, because the
worker locks the row that it finds and searches again if the row has changed. The first version failed
because the worker locks a copy of the scan's slot, and only heap slots keep their ctid in a copy.

## Publishing

Writing the rows to the coordinator's WAL would send every load through one machine, so publishing is
refused. Checking each statement form would have missed `SET SCHEMA`, `SET LOGGED` and `ATTACH PARTITION`.
One check at the end of every DDL statement lists the tables of all publications instead. Two concurrent
statements can each pass it, so writes to a published table are refused too.

Output plugins such as `test_decoding` use no publication. A warning would not reach their consumers, so a
transaction that changed distributed tables writes a record at which such a plugin fails.

## Other readers of the heap and of indexes

The callers of `index_beginscan()` in PostgreSQL 18.6 are the executor's scans and the planner's search for
extreme values (both see no usable index), `CLUSTER` (refused), the upsert check and replication.
`pageinspect`, `pgstattuple`, `pgrowlocks` and `pg_surgery` check for the heap access method themselves.
`amcheck` would have compared an empty index with no rows, and is now refused.
