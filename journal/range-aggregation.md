# Range aggregation over sorted runs

## Problem

A table that is distributed by a key gives each node a sparse share of its range: 254,000 customers of 16 million
on 64 nodes. `DenseTable` then mostly does not apply, and groupings by that key went through partitioning and hash
tables, at 10 to 17 ns a row for a sum and 33 ns for `count(DISTINCT)` with 25 groups, scan included. But a table
that is ordered by `(day, key)` or by the key delivers ascending runs.

## Roofline

The scan takes 1.5 ns a row. Buffering writes and reads 8 bytes a row, about 1.5 ns at 15 GB/s. Setting a bit and
adding to a cached counter took 1.4 ns in a microbenchmark. So a sum needs about 4.5 ns, plus its output.

## Measurements

One node with one thread held an emulated share: Zipf keys, and 0.22 rows per key and day. Times are CPU
milliseconds of the node: minimum, median and maximum of 5 alternating runs, after equal answers. The machine was
busy, and has no cycle counters. "Top" joins a fifth of the customers and returns the 100 largest sums.

| Keys, share, days | Query | Before | After |
|---|---|---|---|
| 50,000, 1/64, 180 | Sum, 2 million rows | 21, 26, 30 | 16, 21, 36 |
| | Distinct, 30 days | 5.8, 7.3, 8.2 | 5.1, 5.9, 7.5 |
| | Top, 90 days | 12, 15, 21 | 11, 14, 16 |
| 254,000, 1/64, 180 | Sum, 10 million rows | 106, 114, 182 | 52, 61, 96 |
| | Distinct, 30 days | 55, 78, 97 | 24, 40, 46 |
| | Top, 90 days | 49, 69, 139 | 29, 44, 50 |
| The same, ordered by the key first | Sum | 104, 115, 136 | 42, 52, 60 |
| | Distinct | 67, 86, 103 | 40, 56, 60 |
| | Top | 51, 63, 73 | 45, 49, 78 |
| 1 million, 1/4, 60 | Sum, 13 million rows | 225, 243, 286 | 107, 141, 166 |
| | Distinct, 30 days | 223, 306, 357 | 95, 101, 110 |
| | Top | 186, 255, 326 | 96, 126, 152 |
| 2.5 million, 1/256, 30 | Sum, 16 million rows | 291, 319, 404 | 150, 165, 200 |
| | Distinct | 558, 756, 864 | 184, 276, 387 |
| | Top | 372, 415, 501 | 231, 260, 272 |

"Top" includes a planner change. A single node now also aggregates before it joins a large filtered dimension, as
several nodes did. By itself, on rows that are ordered only by day, that gave 89, 151, 167 against 59, 111, 138.

## Options

| Option | Verdict |
|---|---|
| Let the scan read one key range of all segments at a time | Not built. It saves the buffer, but fixes the order of reads, and each batch would be a short slice |
| Buffer the runs in the aggregation, which detects them | Taken. It needs no plan property, and tolerates some unordered rows |
| Index a window's counters directly by the key | The commit "Aggregate sorted runs in directly indexed key windows". With 2.5 million keys the sum took 323, 400, 436 against 334, 419, 545 |
| Index them by the key's rank in the window's bitmap | Taken. It was measured together with adding up adjacent equal keys before buffering |

**Wrong guess:** that only a window's used cache lines must fit the L2 cache. Each window uses other lines of the
2 MB array, so the first row of every key missed: 90% of the loop's samples were on that addition. The
microbenchmark reused its keys, and did not show it.

## Equality on encoded strings

A text column without a dictionary was decoded for every row. The constant is now translated to the number of a
prefix-and-number chunk, and compressed strings are rejected by their first and last code. The general filter tests
the remaining rows. On 2 million rows, tracking numbers fell from 13 to 1.3 ms, and URLs from 80 to 21 ms (medians).

## What remains

- A join's exact key filter is a 2 MB bitmap for 16 million possible keys. It is 39% of "Top", and was 20% of a
  report in which it rejects nothing. It could be optional whenever the join still probes.
- Joins hash a share of under 1/64 of a range, or of over a million keys.
- The grouping above a deferred join hashes keys that are already unique.
- Unordered input, NULL keys or sums, `min`, `max`, and sums with further keys use the lookup tables.
