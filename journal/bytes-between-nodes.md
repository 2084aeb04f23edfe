# Bytes and messages between nodes

## Problem

On 64 one-core machines a byte sent costs about 10 ns of a node's only core, and a message costs
tens of microseconds. With 1.3 billion shipments, `top_customers` sent 277 MB, `claim_exposure`
860 MB and `active_customers` 110 MB, and those three took most of the cluster's time.

The figures below are from one shared, heavily loaded 32-core machine with 32 million shipments and
statistics overstated 40 times, so that the plans are those of the large cluster. Bytes are exact.
CPU is the data nodes' total per query, in three runs; it drifted by up to 40% between builds, and
loopback makes bytes nearly free. All variants returned the same rows.

## Encoding

Integers were narrowed to 1, 2, 4 or 8 bytes, flat strings and 128-bit sums were sent whole, and a
NULL flag took a byte. Now every array is bit-packed:

- Blocks of 32 values get their own base and width if that saves a bit per value. One mechanism thus
  covers sorted keys, nearly sorted keys and sums with outliers.
- A common divisor of at least 16 is factored out. The search usually ends at the second value.
- 128-bit values are two arrays, so unused high words vanish.
- Flat strings become a dictionary if half of them repeat; the search gives up after about 100
  distinct ones. Others lose their common prefix, and digits are packed to 4 bits.

| 8 nodes, kB sent | Before | After | CPU before (ms) | CPU after |
|---|---|---|---|---|
| full_star | 1,506 | 804 | 59, 59, 64 | 72, 68, 69 |
| active_customers | 1,832 | 882 | 36, 36, 37 | 39, 41, 41 |
| claims_by_carrier | 1,262 | 735 | 33, 31, 31 | 34, 35, 33 |
| claim_exposure | 14,809 | 8,867 | 234, 220, 216 | 260, 260, 261 |
| top_customers | 4,187 | 962 | 54, 49, 52 | 64, 60, 62 |
| Copying 1 million shipments to another distribution key | 60,771 | 35,133 | | |

Packing and unpacking are scalar, and take about 4% of those reports' CPU in a profile. That is a
loss on one machine and a gain of 10 ns per byte saved on a network.

**Wrong guess:** that headers do not matter. With 17 bytes per array and up to three arrays per
column, `lane_margin` on 64 nodes, at one row per message, went from 276 to 370 kB. Headers are now
a tag and a variable-length base.

## Bounds of the probe keys

`claim_exposure` repartitioned and indexed all claims, although the shipments of 180 days have a
narrow range of ids. The bounds of the unpruned row groups alone would not do: one corrected old
row in a recent row group widens them to the whole table. So the scan's filters are evaluated, and
keys are decoded in the row groups that pass only in part.

Sending the bounds from every node to every node would cost as many messages as the exchange, about
3 ms per node. They go through one node instead, chosen by the query id: 126 messages, not 4,032.
They are computed when the query starts, so the deadlock proof needs no ordering argument for them.

On 64 nodes the exchange carries 197,100 claims instead of 1,600,000.

A first version planned the filter only if the join was estimated to drop half the build rows, which
excluded left joins. The search is bounded at 8 probe rows per build row, so it is now always planned.

## Cached remote filters

`top_customers` repartitioned raw shipments to the customers, after every node had received all
selected customer ids.

| 64 nodes | kB sent |
|---|---|
| Join first | 7,139 |
| With the new encoding, before its headers were shortened | 4,108 |
| Aggregate first, no filter | 4,247 |
| Aggregate first, filter sent | 3,281 |
| Aggregate first, filter cached | 1,003 |

The filter costs more than the rows that pass it. The ids are hash-partitioned, so a bitmap per
sender is no smaller than packed offsets, and a merged bitmap would have to leave one node 64 times.
So the nodes cache the merged filter. Whether all of them hold the current one travels with the
bounds. A change to the dimension costs one full transfer per distinct filter.

Caching whole broadcast tables was built [later](cached-broadcasts.md). It seemed that only `full_star` would use it: 25 variants of about
25 MB per node, each sent again after a dimension update, to save an estimated 0.4 MB per node and
query.

The plan needs the dimension to be the build side. With `customer_id` estimated at 75,000 values,
the aggregate was, and no filter was sent (third row).

## Repartitions to few nodes

An all-to-all exchange costs about 3 ms per node on 64 nodes even when it is empty. A grouping with
few estimated rows now goes to one node per 25,000 rows, but to at least an eighth of the nodes,
which bounds the damage of an underestimate.

| 64 nodes, CPU (ms) | All nodes | Subset |
|---|---|---|
| lane_margin (8 receivers) | 235, 223, 213 | 74, 68, 66 |
| brand_history (18 receivers) | 289, 275, 280 | 101, 103, 107 |

Reports that did not change ran 15 to 40% faster in the second measurement, so the gain is about
2 to 2.5 times.

## The cost of a cached build

The optimizer made the replicated `products` the probe side of `full_star` on 64 nodes, although the
nodes cache its join table. With a tenth of the build cost, the report sends 1,449 kB instead of
1,574. Its CPU relative to an unchanged report, in alternating runs, was 1.18, 1.12, 1.02 against
1.19, 1.18, 1.12.

## Rows in key order

A repartition may send its rows in any order, and a sorted key is encoded as gaps. The method is that of
[cached-broadcasts.md](cached-broadcasts.md); with more than 8 receivers each gets fewer rows per buffer,
and the saving should be smaller.

| kB sent per node; CPU (ms) | Unordered | Ordered |
|---|---|---|
| top_customers | 448; 20.1, 20.1, 19.7 | 413; 19.8, 20.2, 19.7 |
| active_customers | 673; 15.4, 15.4, 15.3 | 565; 15.6, 16.2, 16.1 |
| claims_by_carrier | 483; 13.0, 13.6, 13.0 | 420; 12.7, 13.4, 12.8 |
| claim_exposure | 3,517; 104.4, 105.3, 106.9 | 2,892; 100.4, 102.7, 102.0 |

The two reports with claims get faster even here, presumably because the receivers' lookups are more
local. `active_customers` pays about 6 ns per byte saved, and so gains little on a network: its partial
aggregation had meanwhile begun to sort some of its keys. Ordering is therefore off if all data nodes
share a host.

- **Gaps alone**, without ordering, took `active_customers` from 836 to 802 kB, and changed no other report.
- **A full sort** of each receiver's rows (VQSort on 32-bit words, then a second gather) took it from 802
  to 598 kB for 2.2 ms. One counting sort by receiver and key range, in place of the partitioning pass,
  gave 615 kB for 1.0 ms. The sort is the commit "Sort each receiver's partial groups by key before
  encoding them".
- **Wrong guess:** that `claim_exposure` could go from 22 to 4 bits per key. It had 16, because its
  groups are partitioned by high bits, and a receiver sees only every nth key, which adds log2(n) bits.
- **One table load** for a row's receiver, instead of a search for its shard, took that step from 3.2% to
  1.5% of `active_customers`, in three profiles each.
- **Not built:** fetching the payload of only the matching claims. The key is half of each row, so by
  estimate it needs two more all-to-all rounds of 12 ms to save under 3 ms.

## What did not help, and what remains

- An 8 MB instead of a 4 MB partitioning buffer halves the messages of a large repartition. CPU was
  1,881, 1,821, 1,845 ms against 1,541, 1,522, 1,600, while a control query slowed by 6%.
