# Writes that fell onto the coordinator

## Measurements

4 nodes with one executor thread each, on a machine at a load average of 90 to 120. The fact table has
3 million rows in two partitions. Milliseconds, as the range of three alternating runs. Each row
exercises one change, but the newer build also has shards and a newer optimizer.

| Statement | 7d6d4fd | Now |
|---|---|---|
| MERGE of 500 rows into the partitioned table | 437 to 560 | 24 to 48 |
| Upsert of 50,000 rows into it | 229 to 325 | 59 to 81 |
| `UPDATE ... FROM` of 2 rows | 324 to 403 | 15 to 16 |
| `UPDATE ... FROM` of 50,000 rows, underestimated | 1,297 to 1,800 | 35 to 51 |
| `INSERT ... SELECT` of 10,000 rows with a foreign key | 961 to 1,184 | 42 to 52 |
| The same from `generate_series` | 444 to 767 | 112 to 130 |
| UPDATE of 10,000 rows with an audit trigger | 2,903 to 3,562 | 108 to 146 |
| `FOR UPDATE` of 100,000 rows in key order | 5,823 to 6,915 | 234 to 324 |
| 1,000 updates of one row in a transaction | 383 to 805 | 188 to 240 |
| 4,000 such updates | 5,383 to 6,533 | 778 to 1,003 |
| `CREATE TEMP TABLE AS` of 2 million rows | 724 to 831 | 71 to 82 |
| `INSERT ... SELECT` of 3 million rows with a serial key | 2,627 to 3,078 | 152 to 243 |
| `REFRESH ... CONCURRENTLY` of 1 million rows | 12,095 to 16,079 | 408 to 494 |

## Partitions

A modification used to have one plan per partition, each of which evaluated the source again, so it could
not insert or move rows. One plan now carries each row's partition as a column.

| Way to lock only the written partitions | Assessment |
|---|---|
| Lock all that are free, and release the unwritten ones afterwards | Still blocks a TRUNCATE for the whole load |
| Describe all without locks, and verify at the end | A concurrent TRUNCATE fails the load, where PostgreSQL waits |
| A node asks the session for a partition at its first row (chosen) | One round trip per node and partition, and no limit on their number |

The route is a binary search in nested CASE expressions. It was first part of the change query, where each
partition's scan compiled it again: a MERGE of 500 rows into 1,001 partitions took 7.5 s. Behind an exchange
it takes 0.8 s. Single runs, in milliseconds:

| Partitions | Load of 3 million rows | MERGE of 500 | Upsert of 500 | UPDATE of 50,000 | DELETE of 500 |
|---|---|---|---|---|---|
| 1 | 148 | 20 | 24 | 36 | 20 |
| 37 | 256 | 53 to 70 | 44 | 91 | 49 |
| 1,001 | 1,058 | 726 to 834 | 51 | 2,108 | 753 |

Scans that read `tableoid` were then merged too. On 8 nodes and a loaded machine, as medians:

| 1,001 partitions | One scan each | One scan | Unpartitioned |
|---|---|---|---|
| MERGE of 500 | 507 | 167 to 226 | 12 to 20 |
| UPDATE of 50,000 | 2,475 | 831 to 1,104 | 24 to 44 |
| DELETE of 500 | 212 | 94 to 114 | 10 to 32 |

The target of twice the plain table's time is missed. PostgreSQL still plans and opens every partition. The
3 million rows are 32,032 segments of 94 rows, one for each partition and shard, and the nodes capture and
open each; the UPDATE also writes one to each. Only segments that span partitions would avoid that.

## Wrong estimates

| Option | Assessment |
|---|---|
| Always use the nodes unless a unique key limits the statement | Small statements on hot rows would lose their lock order, and commit on all nodes |
| Abandon PostgreSQL's plan when a scan returns too much | Its state is needed afterwards for contended rows |
| Let the plan's scans fetch up to 1,000 rows first (chosen) | A small statement reuses those rows; a large one wastes the start of a scan |

The cost is that every small modification without a key condition also plans its change query.

## Row locks

Locks in the order of a result alternate between shards, which meant one round trip per row. Locking
shard by shard would break the order on which `ORDER BY ... FOR UPDATE` relies to avoid deadlocks. A batch
is now requested from all shards at once in a subtransaction. At a conflict that is rolled back, and only
the rows before the conflict are requested again.

A partitioned table has a row mark for each partition, which had disabled the batches: 100,000 rows in two
partitions took 16.8 s, and now take 0.3 to 0.4 s. Among 1,001 partitions they take 3.2 s.

## Triggers and foreign keys

The nodes report the values of a foreign key, and the session locks the referenced rows in batches. Any
value that this does not settle goes to PostgreSQL's own trigger, so waits, NULL rules and messages are not
implemented twice.

The inserts of nested statements share a buffer. Rows of several commands get the last one's id unless a
snapshot lies between them. The first version lost an UPDATE by key of a row that was still buffered,
because only scans flushed the buffers.

## Temporary tables and concurrent refresh

A temporary table's file is deleted after a crash, before anything could read its storage id. A sweep for
unreferenced storages would delete data on the basis of an absence, so the id is stored in the catalog, and
PostgreSQL's own removal of orphaned tables drops it. `DROP DATABASE` before that removal leaks the rows.

A concurrent refresh deletes and inserts all rows. Computing the difference would write less for a view
that rarely changes, but needs a bytewise comparison of every type on the nodes; it was not built.

## A thousand partitions

Milliseconds on 8 nodes and 8 cores, as medians of 5 to 7 runs while the machine's other cores were busy. The 500
rows of a modification are spread over all partitions. "Before" gives the medians of two series.

| Statement | 3M rows: plain | 1,000 partitions, before | after | 50M rows: plain | 50 partitions | 1,000 partitions |
|---|---|---|---|---|---|---|
| Grouped report | 4.3 | 25, 37 | 26 | 15 | 15 | 55 |
| The same for 31 days | 2.3 | 4.2, 8.2 | 2.7 | 2.8 | 2.8 | 4.9 |
| Filter on the distribution key | 1.4 | 10, 13 | 11 | 1.3 | 1.2 | 8.4 |
| MERGE of 500 rows | 7.8 | 154, 171 | 107 | 16 | 40 | 144 |
| UPDATE of 50,000 rows | 7.9 | 620, 662 | 507 | 25 | 85 | 599 |
| DELETE of 500 rows | 8.8 | 76, 85 | 75 | 14 | 17 | 79 |
| Upsert of 500 rows | 9.4 | 434, 554 | 509 | 12 | 297 | 571 |

Four costs were removed together, so their separate gains come from the profile:

- Planning any query locked all partitions, only to learn that one is distributed: an eighth of a session's time
  for the filter, and most of the difference for 31 days. Such a query also waited for a `TRUNCATE` of a pruned partition.
- The route to a partition was a CASE tree of several thousand nodes, which every node decoded, validated and
  compiled: about half of the executors' time in the MERGE. One level of integer or time ranges is now an array.
- A node searched all its load buffers for each append, and the session retried each of 8,000 partition
  descriptions at every step. Both were quadratic, and together about a tenth of the UPDATE.
- PostgreSQL built index paths for each partition, a tenth of the DELETE's time in the session.

What remains is proportional to partitions times shards. A scan costs about 5 µs for each of the 32,000 parts, and a
write about 100 µs for each part that it changes. PostgreSQL's own plan, which a modification keeps for its deferred
rows, takes over half of the session's time. An upsert on the coordinator takes its round trips partition by partition.
Sending it to the nodes would bound that, but would make the usual upsert into one partition lock and scan all of them.

## Triggers against one PostgreSQL

10,000 rows with a row trigger that inserts into an audit table take 0.7 to 1.7 times as long as on heap tables,
for BEFORE and AFTER triggers, and 100,000 rows take 1.5 times. One row takes 2.6 ms against 0.5 ms.
