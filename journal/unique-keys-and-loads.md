# Unique keys and bulk loads

## Problem

Every insert must be checked against all rows of its node, and a table is sorted by `mpp.order_by`,
not by its key. Loads must also stay within the memory of a one-core, 4 GiB node.

The figures are CPU times from `engine/store/benchmark_test.cc` (24 columns, no host and no network)
on a shared machine with a load average of 35 to 70. Single runs differed by up to 2x.

## Options for the key lookup

1. **One index per table**, in memory or as merged runs on disk. It is the only option whose cost does
   not grow with the table, but every merge and cleanup must maintain it. Not built.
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
point update at 139 and 98 µs. With random keys the cost is still linear in the number of segments,
and the filters cover at most 64 million keys per node. A node with billions of random keys needs
option 1.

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

Buffered rows are flat vectors of about 250 bytes, against 35 on disk. Keeping them narrow and
encoding one column at a time would cut both the memory and the page faults; it needs an
`encode_segment` that takes its columns one by one.
