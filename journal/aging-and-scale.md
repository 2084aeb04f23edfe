# Tables that grow and age

All times are from one data node on a machine at a load average of 40 to 100, so they are the engine's
CPU time unless stated, and each is from one run.

## Cost per segment

Captures, lookups, cleanup and merge planning visited every segment, and scans opened each one.

Records now store bounds, and `SegmentTree` unites them in a copy-on-write B-tree by segment id. A capture
copies its root and corrects the few segments with recent stamps. One tree by id serves all columns,
because dates, ascending keys and row ids all follow the order of insertion. An interval index per
column would prune rewritten segments better, but each would need its own snapshots; it was not built.

`bench growth` with `mpp.write_buffer = 64kB`, in ms per statement:

| Build | Segments | One day | Lookup | Five keys | `max` | COPY | UPDATE | Idle, per second |
|---|---|---|---|---|---|---|---|---|
| Before, one shard | 24,607 | 8.97 | 3.25 | 11.5 | 89 | 1.94 | 5.66 | 16 |
| After, one shard | 24,607 | 0.22 | 0.13 | 0.30 | 15 | 1.42 | 1.61 | 1.3 |
| After, four shards | 220 | 0.16 | 0.04 | 0.20 | 0.11 | 8.0 | 2.8 | 1.7 |
| After, four shards | 102,670 | 0.57 | 0.22 | 1.45 | 0.23 | 5.0 | 1.9 | 4.4 |

`max` first sorted all segments by their bounds; in the last two rows the tree prunes them. At 102,670
segments nearly every random read is the first of its file, while 220 are all cached. COPY writes a file
per shard in this configuration.

## Clustering

A merge now writes outliers to a second segment, and segments with similar ranges are merged. Folding
outliers into the full segments of their dates was rejected: every segment's row ids would then span from
its load to the present, and each lookup by row id would search half of the table.

`bench aging` with 20 million rows:

| Build | Row groups for an old day, aged and fresh | CPU per report, aged and fresh | Files written by merges |
|---|---|---|---|
| Before, one shard | 32 and 2.9 | 10.0 and 8.6 ms | 452 MB |
| After, four shards | 23.5 and 6.4 | 11.4 and 9.9 ms | 997 MB |

The excess per shard fell from 29 row groups to 4.3, and now grows with the logarithm of the outliers
until they fill a segment. The goal of twice a fresh load is missed for a day as small as this one.
Fewer wide segments would need a rewrite of thousands of rows for every few corrected ones.

The year added about 170 MB, so merges wrote at most 5.9 times that; the figure includes the merges
after three bulk loads. The engine's main thread wrote 1.3 GB of WAL and records.

The loss of 13% in speed hardly changed, so the guess that row groups caused it was wrong. In a profile
it is spread over the 3.3% of deleted rows, which turn dense decoding into selective decoding, and the
cache misses of opening small segments. Rewriting at a tenth of dead rows instead of a quarter would
triple those rewrites, and was not tried.

A load whose parts cover distant dates leaves full segments that all overlap. One merge now divides up
to eight segments' worth of rows by rank, and builds one output at a time. For 20 million rows in 64
interleaved parts that took 15 s, and a month's report then read 52 row groups instead of 89. The outputs'
row ids overlap, which raised a point UPDATE from 0.3 to 3.1 ms. A cached list of each segment's runs of
consecutive ids brought it back to 0.32 ms; a stored index would have added 4 bytes per row. A lookup by
row id still tests every segment of a reclustered load.

## Key directories

Counting overlaps let two wide segments get a whole table hashed. A segment is now hashed if its range
contains the midpoints of more than two, which holds for wide segments and random keys only.

Hash tables had 16-bit entries, at most 255 segments and 7% of false positives each, and were rebuilt
after each restart. They now keep 40 bits of the hash in pages by hash range, at 4.3 bytes per row
instead of 2.5. So they merge without reading segments, are written sequentially, and are read through
the segment cache. At 100 million uuids the files had 422 MB, and the first lookup after a restart took
12 ms of wall time. Three alternating loads of 2 million rows, in ns per row with background work:

| Table | First | Second | Third |
|---|---|---|---|
| 10 million rows | 146 | 249 | 234 |
| 100 million rows | 913, which reads the files | 239 | 342 |

## Distinct counts

Sketches in each segment would cost a hash per value in every load and merge, ignore deletes and not
exist for old files. Instead ANALYZE scans the columns that have many values in its sample, and the nodes
return the 1,024 values with the lowest hashes. A skewed column with 200,000 values had been estimated at
5,248.

## Later measurements

docs/sizing.md has the figures.

- After a crash, PostgreSQL flushed each of 100,000 segment files, for 22 to 31 s. With `syncfs` the restart takes 4 to 6 s.
- After 30 minutes of writes, the profile differs from a fresh table's in no function by more than 0.7% of the
  samples. The largest differences are the removal of deleted rows and selective decoding. The goal of 90% is missed.
- A row with a uuid key costs 1.1 times the CPU time at 250 million rows as at 10 million, but 1.9 times at 100
  million, perhaps because hash tables were being merged then. A billion rows were not run.
- After a bulk load, a one-core node's merges paused for the time that its own adoption of others' merges had taken
  from them. They now pause only while there are queries or commits; the gain was not measured.
- Late rows make the segments of an ordered load overlap once a segment covers under about three weeks. A load of
  360 million rows into one node thus had 92% of its bytes in the backlog. Records now also have bounds without a
  sixteenth of the rows at each end. At first these were ignored for pairs that fit one output, which gained nothing; without
  that exception, the backlog of 11 million rows in four streams fell from 64% to 36%. Not done: cutting a load's
  segments at gaps in the cluster column, so a load of interleaved parts is still sorted afterwards.
- An idle node with 1,000 partitions of 4 shards uses 1.3% of a core, so the compactor still polls every table. With
  100,000 segments, listing the replicas' sizes for the coordinator takes 4%, under the store's lock.
- Eight concurrent loads of distant days widen the inner nodes of the tree by id. At 49,000 segments a day's report
  then took 4.5 ms, half of it in the tree; after one stream it took 1.2 to 1.4 ms at 100,000.

## What an aged table pays for

Two nodes had 20 million rows and 30 minutes' worth of writes, and the same rows loaded at once in another schema.
The same reports ran alternately on both, and the engines' CPU times were compared.

| Table | CPU time against the fresh one |
|---|---|
| Only the deleted rows: one in 5,003, and 3% by carrier and month, which are then not scanned | 1.03 |
| Aged: 43 segments on a node, and 48 row groups for a day against 10 | 1.14 to 1.24 |
| With merges by scan count, which left 27 segments, and prefetched marks | 1.12 |

So the earlier conclusion that deleted rows matter most was wrong. Each further segment costs a scan 20 to 40 µs in
cache misses, spread over many functions. The range in the second row comes with the order in which the tables entered
the cache; fewer huge pages may be the cause.

A segment now counts its scans, and small segments are merged when those have cost as much as the merge, so a
table that nobody reads causes no more writes. A scan is priced at only 3 kB of merged rows, about 10 µs, because a small
merge also writes WAL. At first a segment absorbed only those within its range, which left three wide ones per shard; up
to 131,072 rows the ranges are now ignored, since the result is sorted.

Merging by age was rejected, because its cost grows with the number of partitions. So was rewriting full segments by
scan count, which would put the last two years into every incremental backup.

Prefetching the containers of deleted rows and clearing their bits in four streams took their share from 2.7% to 1.7%
of the samples. Under writes the aged table ran 91%, 89% and 80% of the fresh one's rate, so the goal of 90% is still missed.
