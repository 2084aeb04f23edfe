# Grouping by the distribution key

## Problem

With copies and views, the executor took 62% of the nodes' time at 1 TB, and five reports took 96% of that. Three of them group a copy
by customer, and ran at 23 to 47 times the time of reading their columns: each operator found the same groups again, by merging runs or by hashing.
One looks up a customer in a column without an index. One groups a view by its sort columns.

## Method

Two nodes with one thread each held the last 550 days of one of 64 nodes at 1 TB: 30.6 million shipments and 254,000 of 16 million
customers. Figures are the executor's CPU milliseconds per report and node, as medians of alternating runs against 0.3.1, after equal answers.
The machine ran 50 to 100 other busy processes on 32 cores, so times vary by 50%, and memory bandwidth was scarce.

## Design

| Question | Choice | Alternative |
|---|---|---|
| Who numbers the keys | A key space per node and table column, shared by queries | A join index per segment and dimension version. Each update of a customer would rebuild it, and a grouping without a dimension has none |
| Who runs a shard | Any task, with a lock per chunk of 16,384 slots | One task per shard, which allows only four threads per node |
| Where joins run | In the hash join, with a cached row per slot | One fused operator, which would repeat the filters, projections and spilling of the others |
| What is cached | Blocks of 131,072 rows, and totals of four blocks and of a segment | Prefix sums read fewer arrays, but cannot subtract a minimum, a distinct mask or a group's existence, and one deletion invalidates all later ones |
| Invalidation | None: the cache key has the deleted positions and the joined tables' versions | Subtracting the deleted rows, which in a prototype tripled a report at 3% of the rows |

An order by period, key and date needs no cache. Its prototype was 1.7 to 2.7 times slower than that of the cache, so it was not built.

## Result on a quiet machine

Three alternating runs without writes. The new build also answers a report on a small view from one node.

| | Top | Exposure | Active | Statement | Star | The mix of 12 reports |
|---|---|---|---|---|---|---|
| 0.3.1 | 22.5 | 73.8 | 16.3 | 4.2 | 4.9 | 6.49, 6.58, 6.55 |
| Without cached blocks | 12.8 | 29.2 | 7.1 | 0.22 | 4.7 | 3.02, 3.77, 3.08 |
| With them | 4.7 | 11.1 | 3.1 | 0.24 | 4.6 | 1.45, 1.56, 1.50 |

The mix is 4.4 times cheaper. The gain of `full_star` is within the variation. All other figures are from the busy machine.

## Each change by itself

Two runs each, for `top_customers`, `claim_exposure` and `active_customers`:

| Cumulative change | Top | Exposure | Active |
|---|---|---|---|
| 0.3.1 | 32, 28 | 97, 86 | 19, 18 |
| The ascending dictionary, under the old operators | 29, 33 | 119, 146 | 18, 26 |
| The group-join | 25, 22 | 47, 42 | 12, 8.4 |
| Cached blocks | 7.3, 6.9 | 16, 16 | 4.8, 4.1 |

- Totals of several blocks halved the additions of cached arrays in `top_customers`, from 22% to 10% of its profile.
- Row group filters made `customer_statement` 9.5 to 10.3 times faster. With all bits of a value in one word, a build writes to the L1 cache only.
- One lookup per run of equal keys gave 1.1 to 1.5 times on a table of 13 million rows that is sorted by its three keys.
  Together with constant comparisons with NaN and direct decoding of runs, `full_star` gained 1.2 to 1.3 times.
- The whole mix took 8.9, 13.2 and 11.1 ms before, and 2.4, 3.1 and 2.9 ms after: 3.8 to 4.3 times less. That includes small views that one node answers.
- Beside 10 corrections a second, 1.4 loads a second, a bulk correction and a changed rate, the three reports took 12, 31 and 9 ms, against 39, 116 and 24.

## Eight times the customers

With 2 million customers per node, a segment held nine days. Compaction now turns eight such segments into eight ranges of the key's hash.

| Sum by customer | 0.3.1 | Without cached blocks | With them |
|---|---|---|---|
| 45 days, 20 million rows | 160 | 81 | 35, or 1.75 ns a row; 1.4 with 254,000 customers |

The newest seven segments of each shard are not yet divided, and store no blocks if they have over 131,072 keys.

## What failed

- The dictionary alone is a loss, since the old operators first gather its values. Groupings that no group-join handles, such as sums by two keys,
  are 12% to 14% slower. A join that takes bounds from its probe key decoded all codes, a tenth of `claim_exposure`, until it used the dictionary's range.
- A report on one day was twice as slow as a hash table, because the arrays cost time for each entry. Segments with few unpruned rows are now hashed.
- The scan recognized the filters that it may skip by their address. Two joins with one cached dimension have the same filter, so a join below the
  aggregation lost its own. A review found this; no random test had joined a dimension twice. The owner of the pointer now identifies a filter.
- Merging the overlapping segments of a view whose first sort column is a year changed nothing: they were nearly full. Its runs stay at about
  30 rows until compaction can order segments by the whole sort key.

## What stands in the way

The goal was a fifth of the time. The blocks at the two ends of a range are 550,000 rows per node at 4 ns each, a third of `top_customers`. Adding a
row to its array takes 4.7 cycles of those, near the measured least of 4; the rest are separate passes over 64-bit vectors. Half the block size would
save half of that, for twice the cache, which already takes 2.6 to 5.1 bytes per row and sum. In `claim_exposure`, a small view with three sums and
no complete block takes over a third. The profile of `full_star` is flat: no function has more than 7%.
