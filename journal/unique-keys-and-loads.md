# Unique keys and bulk loads

## Problem

Every insert must be checked against all rows of its node, and a table is sorted by `mpp.order_by`,
not by its key. Loads must also stay within the memory of a one-core, 4 GiB node.

The figures are CPU times from `engine/store/benchmark_test.cc` (24 columns, no host and no network)
on a shared machine with a load average of 35 to 70. Single runs differed by up to 2x.

## Options for the key lookup

1. **One index per table**, in memory or as merged runs on disk. It is the only option whose cost does
   not grow with the table, but every merge and cleanup must maintain it. Not built in this form.
2. **An index per segment** where min/max cannot locate a key (chosen). It needs no maintenance.
   Ascending keys are excluded by each segment's bounds; random keys cost one search per segment.

| Change | Measure | Before | After |
|---|---|---|---|
| Interpolation search instead of filtering the index's row groups | 1,000 new uuids, 8 million rows (one run each) | 63 ms | 8.3 ms |
| A lazily built Bloom filter per segment | The same, side by side | 10.1, 9.3, 10.3 ms | 2.4, 1.7, 2.2 ms |
| The same | Loading 8 million rows with uuid keys, million rows per second | 0.66, 0.75, 0.56 | 1.64, 2.24, 1.25 |
| An update inherits the keys of the rows that it deletes | Update of one hot row, side by side | 365, 272, 340 µs | 196, 248, 235 µs |
| The same | Update of a random row, 1 million rows | 188, 203, 300 µs | 202, 206, 251 µs |

Inheritance was expected to speed up all point updates. With about ten segments it gains nothing
measurable; it pays on a hot row, whose thousands of recent versions all match the key.

With ascending keys, going from 1 to 8 million rows left a 1,000-row batch at 0.36 and 0.32 ms and a
point update at 139 and 98 µs. With random keys the cost was linear in the number of segments, and
the filters covered at most 64 million keys per node. The key directory replaced them.

## The key directory

It maps a key's hash to the segments that may hold it, and each segment's own index then finds the row.
It names segments and not rows, so deletes and merges need not maintain it: a removed segment is
skipped, and a newer one is searched directly until the next build.

| Option | Verdict |
|---|---|
| One mutable hash table with 32-bit entries | Not built: 4.4 to 9 bytes per key |
| Bloom filters sliced across segments | Not built: still linear, and false matches add up over segments |
| Stored and logged runs | Not built: they would count against the disk target, and mirrors and backups would carry them |
| Immutable hash tables with 16-bit entries, each three times the size of the next, rebuilt from the key columns | Chosen: 2.5 bytes per key. From 16 MB they are mapped files, which the kernel can evict |

A table covers at most 255 segments, so beyond about 250 million rows per node a lookup reads one more
cache line for each 255. Segments that their bounds tell apart are only listed, so ascending keys take
no memory. After a restart there is no directory until searches have cost as much as building it.

CPU time of all threads in µs, from a driver since removed (`git log -S KeyLookupBenchmark`; two columns, one node, no host), one run each
at a load average near 100. Before is the per-segment Bloom filter.

| Key | Rows | Read by key, before | After | Insert of 1,000 rows, before | After | Load per row, before | After |
|---|---|---|---|---|---|---|---|
| uuid | 1 million | 4.1 | 5.4 | 570 | 353 | 0.18 | 0.36 |
| uuid | 10 million | 12.9 | 8.4 | 536 | 433 | 0.23 | 0.33 |
| uuid | 100 million | | 9.3 | | 964 | | 0.49 |
| text | 1 million | 6.2 | 4.4 | 1,302 | 953 | 0.51 | 0.48 |
| text | 10 million | 20.8 | 8.2 | 1,269 | 1,281 | 0.60 | 0.67 |
| text | 100 million | | 9.5 | | 1,280 | | 0.67 |

The old code did not finish 100 million rows within a timeout of 600 s; the new code took 187 s for all
nine cases of the benchmark. Ascending integers read in 4 to 5 µs at every size. A small uuid table
loads more slowly than before, since the directory is built during the load.

Two wrong guesses. Leaving segments below 4,096 rows out of the directory made a batch of 1,000 uuids
twice as slow as with the filters (1,420 against 623 µs), because some twenty recent segments were
searched for every key; the limit is now 512. And two runs at 100 million rows showed 25 to 31 µs per
read and 9 to 12 ms per batch. The load's last large rebuild was probably still running, and was counted
as their CPU time, so the benchmark now waits for it.

## Loads

A load is buffered, sorted, and only then numbered, so its row ids and origins take no disk. One
buffer fills while the previous one is built; without that, hash distribution makes all nodes stall
the coordinator at the same moment.

The first version kept the decoded batches and concatenated them for the build. On a cluster, the
kernel's page allocation then took over half of the node's CPU. Rows are now appended straight to
their columns. That change landed together with the pooled allocator, so its own gain is not known.
Together they took 8 million rows with integer keys from 1.2 to 1.5 million rows per CPU second to
between 1.9 and 4.5 million. The engine's peak resident memory did not improve: 1.19 GB before and
1.16 GB after, for four concurrent loads with `mpp.write_buffer` at 256 MB.

Flat vectors took about 250 bytes for a row that has 37 on disk. The buffer now keeps each batch's
integers in 1, 2, 4 or 8 bytes, and the build widens, sorts and encodes one column at a time; see
`parallel-copy.md` for the gain. The limit still counts flat bytes, so segments keep their size.

## Partial and expression unique indexes, and periods

Slowly changing dimensions need `UNIQUE (id) WHERE is_current` and `WITHOUT OVERLAPS`. The data nodes compare
only stored columns, and only for equality. Four designs were considered, and only the last was built:

| Design | Why not |
|---|---|
| A hidden stored column with the key, which the nodes check | No overlaps, and every write path and rewrite must compute it |
| Real entries in PostgreSQL's index on the coordinator | A visibility test is a round trip under a buffer lock, and nothing vacuums the entries |
| One validating query at the end of each statement | `ON CONFLICT` needs an answer per row, and a scan per row is quadratic |
| A lock for one writer at a time, and the keys in an ordered set in its session | Writers of different keys wait for each other |

Live entries never overlap, so one ordered set serves equality and `&&`, with conflicting entries as equivalent.
A transaction scans for each of its keys until that has cost as much as loading all keys, and then loads them.
A fixed count of scans lost: an expression makes a scan five times as expensive, and an update of 10,000 rows
with three such indexes took 17.7 s, against 6.7 s with the measured time.

With 1 million rows and one partial index, on a busy machine: 1.6 to 3.5 s to build the index, 9 to 50 ms for a
single row, and 1.3 to 3.5 s for 10,000 new versions, nearly all of it the load.
