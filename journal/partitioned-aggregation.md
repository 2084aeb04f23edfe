# Aggregations that outgrow the cache

## Problem

On 64 one-core nodes, three reports that group by customer took over half of the cluster's time. The
shape of one node was reproduced on one core (AMD Zen 5, 1 MB of L2): 3.3 million rows with a Zipf
key from a range of 3.25 million, which gives 1 million groups. That took 22 ns per row: 38% in the
lookup array (16 MB) and 25% in the counters (8 MB). Both loops have independent loads, so the
misses already overlapped; a miss still cost 6 to 9 ns in a virtual machine whose L3 is shared.

Times are CPU milliseconds of the node, scan included, as the minimum and the median of 15 or 25
runs. Other jobs loaded the machine, and the same build varied by up to 1.6x from minute to minute.

## Roofline

Partitioning writes 8 bytes per row and reads them back: with the read for ownership, 80 MB, or 5 ms
at the 15 GB/s of one core. The scan takes 4 ms, an array lookup and an addition in L2 take 5 ms,
and creating and emitting the groups 3 ms. So about 17 ms, against 73.

## Options

| Option | Verdict |
|---|---|
| Prefetch both arrays | Not built. The misses overlap already |
| Index the counters by the key | Not built. One miss instead of two, but 26 MB to clear and scan, and nothing for sparse keys |
| Keep the first table for hot keys, and partition the rest | Not built. It costs a lookup per row, about as much as partitioning the row |
| Partition every row, once the table is large | Taken |

Rows are converted to the form of results (a count is a constant 1, which takes no bits), so the
first table's groups are fed through the same buffer and the partitions run the merging aggregation.
Key and amount pack into one word. The partition is the key's high bits, so each has 65,536 possible
keys and uses an array, where the whole table needed a hash table up to 262,144 groups. The results
then leave in key ranges, which the block encoding of messages turns into 16 instead of 22 bits.

| Shape | Before | Partitioned | With the two changes below |
|---|---|---|---|
| Sum, 3.3 million rows, 1 million groups | 73, 78 | 30, 33 | 21, 21 |
| Sum, 330,000 rows | 6.9, 8.3 | 5.2, 5.7 | |
| Distinct over 550,000 rows, three keys | 7.9, 12.2 | 9.2, 12.6 | 5.5, 6.0 |
| Merging 960,000 rows into 51,000 sparse keys | 9.6, 10.4 | 11.1, 14.2 | 8.1, 8.3, not partitioned |

The two changes were measured together, and at a quieter moment: bounds are computed from four parts
of an array at once (12% of the profile before, under 2% after), and the next block is prefetched.

Under a load average of 150 the final build took 29, 33 for the first shape and 8.4, 8.8 for the
third, so the last column owes part of its gain to the quiet moment: the gain on the first shape is
2.4x to 3.5x, and that on the third is within the noise.

## Wrong guesses

- **That the final merge would gain too.** Its 51,000 groups take 1.3 MB, and partitioning costs more
  than those misses. Partial groups of one sender never repeat, so the first estimate of the final
  size was too high; it must now be 8 times the current size.
- **That 32 accumulators in an array would be vectorized.** GCC made scalar code of them.
- **That the tables of hash partitions could find their key ranges themselves.** Each repacked and
  rehashed its keys several times, 11% of `duplicate_charges`. They now get the ranges of all rows.

## When a partial aggregation gives up

The old rule, under 2% repeats in 262,144 rows, kept grouping in `top_pages`, where that removed 3%
of the rows for a third of the time, and its sample alone was half of a node's input. Grouping costs
about 12% of sending and merging a row, for narrow and for wide keys. So the fraction of repeats at
8,192 and 32,768 rows is extrapolated to the estimated input, and compared with 12%. A table of
daily snapshots has no repeats in a short sample, so each further attempt samples four times as many
rows, and the first is long if the optimizer expects repeats.
