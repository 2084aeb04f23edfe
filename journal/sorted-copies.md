# Why copies gained little, and a copy that a join prunes

## Problem

With copies the main job was no faster on 8 nodes, and `KeyRanks` was suspected of failing on 64.

## Method

Figures are CPU milliseconds per node and report, without writes unless stated. The machine was shared, with a load average
of 20 to 70, and had no AVX-512. Variants alternated inside one running process, 5 to 7 times; equal ones differed by up to 5%.

| Data | Nodes | Rows |
|---|---|---|
| Whole | 4 | 40 million shipments |
| Share | 4, each with the shipments, claims and customers of one of 64 nodes | The last 600 days of 1.28 billion shipments |
| Large share | 2, likewise | The last 250 days of 6.4 billion |
| Sample | 64 | 5 million, with the statistics of 1.28 and 6.4 billion; for plans and fixed costs |

One core read memory at 4 ns a cache line. The mix reads about 15 MB per node of "whole", so the limit is 0.9 of its 5 to 6 ms.

## Findings

- **The old copies only removed exchanges.** On 4 nodes they lowered the mix from 6.3 to 6.1 ms: the six reports that use them
  are 38% of its time, and the exchanges on one machine a small part of that. The coordinator's planning rose by 0.3 ms.
- **Wrong guess: that sparse keys make joins slow.** Per row, only `claim_exposure` cost more on the share than on the whole.
  Hash lookups were under 3% of each report with a join by customer.
- **Fixed costs are small.** On 64 nodes a report on nearly no rows took 0.24 to 0.5 ms per node, of which a quarter is
  the kernel and a sixth `malloc`. They were left alone.
- Four reports, a third of the traffic, select 2.5% to 20% of the facilities. They read every cache line of their
  columns to keep one row in 25 to 125.

## Changes

| Change | Gain by itself |
|---|---|
| An exact join filter is optional if the join probes anyway | `claim_exposure` on the share: 37.5 to 33.6. Others unchanged |
| A copy sorted by `(facility_id, ship_date)`, on the old kernels | Whole, against the table: `facility_trend` 3.2 to 2.2, `brand_history` 10.1 to 8.0, but `lane_margin` 3.9 to 8.0 and `full_star` 7.6 to 12.1 |
| Kernels skip empty words, block bounds also accept rows, and a selection of ranges prefetches its own rows | The last two fell to 1.17 and 1.02 times the table's cost. The prefetch alone gives 4% to 7% |
| Deleted rows of a difference are compared with the bounds of the filtered columns | With 100 pending updates, `lane_margin` fell from 1.45 to 1.16 times the table's cost; one run each |

| Report | Share: table | Old copies | New copies | Large share: table | New copies |
|---|---|---|---|---|---|
| `lane_margin` | 8.7 | The table | 6.5 | 27 | 13 |
| `brand_history` | 8.9 | The table | 5.8 | 21 | 9.6 |
| `facility_trend` | 5.1 | The table | 1.8 | 12 | 4.4 |
| `full_star` | 21 | 19 | 11 | 142 | 35 to 76 |
| The mix | 10.0 | 9.1 | 6.9 | 50 | 34 |

These columns are single series. A shard holds one run per facility, and reaching a run costs about as much as reading 4,000 rows, so
the gain grows with the rows per node. The cost model has that term.

## The byte budget

Derived data may take 120% of the tables' bytes, so the copy for `customer_statement` had to go. Its replacement was first a lookup
of identities in the narrow copy. **Wrong guess:** that a primary key lookup is cheap. A serial key has no index, and late rows put
each value within the bounds of 45 days of row groups: ten keys read 796 of them, and the report took 1.9 ms against 1.3 on the table.
The cost model now charges for that, and the copy by facility has the tracking number. The copies take 113% to 115%.

## What failed

| Attempt | Time against the code without it |
|---|---|
| `KeyRanks` for up to 600, or 2,000, possible keys per row | 0.99 to 1.01; `claims_by_carrier` 1.99 |
| Prefetching all columns' ranges and headers once a filter has found the runs | 1.00 to 1.02 |
| Broadcast loads instead of AVX2 gathers, 12% to 40% faster in a microbenchmark | The mix 0.99 to 1.00 |
| Shuffling codes directly into 64-bit lanes. The profile had half of the decoder's samples on its widening | The mix 0.99 |
| Other prefetch distances and hints; other thresholds between dense and sparse decoding | The mix 0.98 to 1.05 |
| Grouping `trial_balance` by its foreign keys before the joins, as manual SQL | 0.92; not built |

## What remains

`trial_balance` is a fifth of the mix and reads the table, at 4 ns a row against a memory limit of 0.5. A copy in the order of its
groups would exceed the budget. The joins with `claims` spend 12% to 18% in a Bloom filter, which a coarse bitmap over the sorted keys could precede.

## The main job

8 nodes with mirrors, the coordinator and the clients shared 8 cores of an idle machine, with 80 million shipments and the default writes.
`main-job` measured 15 s after 9 s of warmup, directly after a restart, and the rows ran alternately. The totals reconciled, and 2 to 4 reports per
run with copies equalled those on the tables. No report was replayed on DuckDB, nor was DuckDB timed.

| | Thousands of reports an hour | Commit p99 (ms) |
|---|---|---|
| Base tables, `29d431e4` | 456; 424; 410 | 52 to 61 |
| The old copies, `6c6687d8` | 428; 424; 452 | 62 to 77 |
| The new copies, `29d431e4` | 447; 489; 479 | 50 to 64 |

By the medians the new copies give 1.13 times the tables' rate, and lose one of the three pairs. The target of 7x DuckDB needs 1.37, and is missed.

## The copy by facility was removed from the benchmark

The 113% to 115% above did not hold. After `VACUUM`, the copies of 160 million shipments took 148% of the tables' bytes, and this
one 104% by itself; at 6.5 billion they took 136% before it. Without it they take under 50%. With it, on 4 cores, the main job ran
181,000, 174,000 and 125,000 reports an hour on base tables, 186,000, 167,000 and 191,000 with copies, and 782,000, 708,000 and 710,000 with
copies and views. With a fifth of the reports on base tables it ran 445,000, 407,000 and 426,000.
