# Grouping by integer codes

## Problem

Every report ends in an aggregation, mostly by a few dimension attributes that arrive as dictionary
vectors. A kernel specialized by hand ran the trial balance (two keys, three sums and a count) in 138 ms
for 80 million rows, scan included: 1.7 ns per row, against 39 ns for DuckDB. The same operator must
also handle millions of sparse, text and uuid keys.

Figures are CPU nanoseconds per row on one AMD EPYC core with AVX-512, including output, best of five.
The machine was shared, and runs of the same binary differed by up to 1.7x; each pair below was measured
at the same time on two cores.

## Finding the group

1. **Hash the key values.** Rejected: it reads every string of every row.
2. **Index the accumulators by the packed key.** It saves one load per row, but a wider key range would
   have to move every accumulator, and sparse keys would need a second design.
3. **Map the packed key to a dense group number.** Taken. Array, bitmap and hash table are then
   interchangeable at any batch, and no statistics are needed.

| Input | ns per row |
|---|---|
| No keys, one sum and a count | 0.21 |
| 50 groups by a string dictionary, one sum and a count | 0.92 |
| 240 groups by two string dictionaries, three sums and a count | 1.4 |
| 200,000 dense integer keys, one sum | 4.0 |

Scalar loads replaced the compiler's emulated gather for the array lookup: 1.66 to 1.26 ns for 50 groups.

## The hash table

The first table used linear probing over 12-byte entries of key and group. In a profile of
`count(DISTINCT)`, probing for insertions took 19% and rebuilding 9%. The second has one cache line per
bucket, with 12 group numbers and their 8-bit tags. It needs a second load to verify the key, but has
no probing loop to mispredict, and takes 8 to 32 bytes per group instead of 24 to 48.

| Input | Linear probing | Buckets |
|---|---|---|
| 1,000 sparse integers | 2.2 | 4.0 |
| 1 million sparse integers | 29 | 27 |
| 1 million uuids | 48 | 34 |
| 1,000 strings without a dictionary | 9.8 | 7.6 |
| 1 million strings without a dictionary | 74 | 58 |

The buckets lose on few sparse integers. They were kept for the large and wide keys, where a row costs
ten times more. Linear probing is in the commit "Add hash aggregation with packed integer keys and
spilling". Compiling the two lookup passes for the CPU's instruction set, with a longer prefetch
distance, then gave 7.8 to 5.3 and 45 to 29 on the first two inputs, in a slower run.

DISTINCT needs no group numbers, so a 23-bit key fits a 1 MB bitmap: 29 to 5.1 ns.

## Sums

Counts and 64-bit sums share one row-major matrix, and four columns are transposed and added as one
vector. With few groups, rows rotate among four replicas, so that an addition does not wait for the
previous store. Overflow is excluded once per batch from the input's range. Floats are checked for
overflow only after a huge value has appeared: 3.8 to 0.82 ns without keys.

For millions of groups with `max(text)` and `min(date)`, prefetching the state and copying strings only
when half of them are replaced took the nodes' CPU time from 4.6 to 3.3 s (one run each).

## Memory

Wrong guess: that a pool with huge pages would speed up large tables much. It gave 35 to 30 ns for
a million sparse integers and 54 to 48 for uuids, and nothing for ascending keys, where the kernel's
zeroing of new pages takes a quarter of the time either way.

With `mpp.memory_limit` at 32 MB, two nodes grouped 20 million rows into 12 million groups with the
same answer as without a limit. They spilled 458 MB, and the anonymous memory of the node that was sampled peaked at 57 MB.

## Partial aggregation

A byte sent between the test machines costs nearly 200 times a byte scanned, so passing rows through
too early is the worse mistake. It starts only if 262,144 rows have under 2% repeats, or a full table
reduced by under 20%. The price: grouping 20 million rows by two keys that rarely repeat runs both
phases at full cost. That rule was later replaced, and large tables partitioned; see
`partitioned-aggregation.md`.
