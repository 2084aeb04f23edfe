# The CPU cost of a report on a data node

## Problem

Execution is about half of a node's time on 64 machines, and nearly all of it on one machine. There were two
rounds, and both missed their goals.

| Round | Goal | The mix on 8 nodes | The four reports with large exchanges, at the sizes of 64 machines |
|---|---|---|---|
| First: passes over vectors | 0.67 of the CPU time | 0.83 | Only `active_customers` gained |
| Second: large groupings and pages | 0.77 | 0.96 and 0.97, in two runs | 0.81 |

The profile is flat. No kernel but unpacking exceeds 6%, and a fused pipeline, which had seemed the largest
remaining step, gains nothing in a microbenchmark.

## Method

Two clusters with hard links to the same segment files run the same reports. A figure is the median ratio of the
data nodes' CPU time, user and kernel, and all answers are compared between the two. Other work kept the machine's
load average between 30 and 150.

In the first round the clusters took turns on 8 cores, 6 to 30 times. Equal builds agreed within 0.4% on the mix, with
quartiles of -3% and +6%. In the second they ran at the same time, 3 to 20 times, so that both had the same
interference; equal builds then agreed within about 1%. A node's first hundreds of queries after a restart can take
20% longer, which at first made a gain look like a loss. A change below 3% is only indicative.

The second round used two data sets, without mirrors. "8 nodes" has 80 million shipments. "16 nodes" has every fourth
row of the last 200 days of 1.3 billion shipments, so a node has as many rows, as sparse identifiers and as many
distinct customers as one of 64 machines. It receives four times as many distinct customers.

## Roofline

Bytes are calculated from the bit widths for 20 million shipments. The limit is those bytes at the
24 GB/s of one idle core; with all 8 cores reading, each got 10 to 14 GB/s. One node has one core and
20 million shipments; the 8 nodes have 80 million, mirrors, and their CPU time is summed.

| Report | MB | Limit (ms) | One node, before and after (ms) | 8 nodes, before and after (ms) | Share of 8 nodes after |
|---|---|---|---|---|---|
| `trial_balance` | 155 | 6.5 | 53.3, 45.1 | 301, 256 | 17% |
| `claim_exposure` | 13 | 0.5 | 66.0, 62.0 | 210, 184 | 12% |
| `full_star` | 70 | 2.9 | 12.5, 11.1 | 100, 67 | 12% |
| `brand_history` | 90 | 3.8 | 16.3, 15.4 | 100, 89 | 12% |
| `monthly_revenue` | 31 | 1.3 | 6.0, 5.6 | 30, 26 | 8% |
| `lane_margin` | 39 | 1.6 | 6.8, 6.0 | 35, 30 | 8% |
| `top_customers` | 5 | 0.2 | 4.4, 3.7 | 38, 35 | 8% |
| `active_customers` | 1.4 | 0.1 | 4.2, 4.4 | 102, 57 | 8% |
| `claims_by_carrier` | 13 | 0.5 | 9.5, 8.8 | 60, 56 | 7% |
| `carrier_scorecard` | 5 | 0.2 | 3.2, 3.0 | 15, 13 | 4% |
| `facility_trend` | 20 | 0.8 | 5.4, 5.1 | 25, 22 | 3% |
| `customer_statement` | 8 | 0.3 | 1.8, 1.8 | 6.4, 6.9 | 2% |
| Weighted | 29 | 1.2 | 9.5, 8.7 | 55.6, 45.4 | |

"After" also has the nodes' copies of recurring join tables (`48e8742`), which probably explain most of
`full_star`'s gain on 8 nodes. The figure of 0.83 is without them.

Memory is not the only limit. Microbenchmarks on one of these cores, at 2.85 GHz, with its neighbors busy:

| Operation | Nanoseconds |
|---|---|
| A sequential cache line | 2.6 to 3.3 |
| Reading 4% or 1% of the 20-bit values of a column, per cache line of the column | 2.9 to 3.4; 1.4 to 1.6 |
| A lookup in a table of up to 400 kB, by gather or by scalar loads | 0.41 to 0.62 |
| Adding to one or four counters of a group | 0.44; 0.8 |
| The kernels of `trial_balance` without any operator, per row; the same with cached columns | 1.5 to 1.9; 1.2 to 1.4 |

The engine takes 2.4 to 2.6 ns per row for that report, so perfect fusion of its operators could save about a
third, not the six sevenths that its memory limit suggests.

## Changes of the second round

| Change, against its parent | 8 nodes | 16 nodes |
|---|---|---|
| Counts and sums by one integer key go to an array that the key indexes (`DenseTable`), whole or by partition | `claim_exposure` 0.94, `top_customers` 0.98; grouping by 400,000 products 0.70 | 0.83 and 0.80 |
| Batches and hash tables come from an arena of huge pages | The mix 0.955 | The four reports 0.91 |
| DISTINCT appends keys in 32 bits, and skips NULL flags that are all 0 | `active_customers` 0.86 | 0.91 |
| Only the loads of a Bloom test are scalar (timed with pooled bitmaps and a prefetch of bounds) | The mix 1.00 | The four reports 0.98 |

All of them together, with a few unrelated commits:

| Report | 8 nodes: before (ms), ratio | 16 nodes: before (ms), ratio |
|---|---|---|
| `claim_exposure` | 142, 0.88 | 1,180, 0.78 |
| `top_customers` | 31, 0.97 | 228, 0.77 |
| `active_customers` | 42, 0.89 | 201, 0.89 |
| `claims_by_carrier` | 46, 0.98 | 145, 0.94 |
| The other eight | 0.97 to 1.02 | |

The `events` workload took 1.02 times as long and `billing` 0.96, at 10 million rows. Their worst queries were
`top_providers`, with 1.31 and then 0.92, `pivot_by_quarter` with 1.08 and `user_page_pairs` with 1.07.

The first version of `DenseTable` took 1.3 to 1.4 times as long on a key that follows the table's order. Late rows
widened the range of each batch, so the keys seemed scattered. The range must now be evenly used, which gives 1.01.

The arena never returns memory, so it is limited to an eighth of `mpp.memory_limit`, and small nodes have none.
Huge pages for all of glibc's heap gave 0.93 and 0.89 instead of the arena's 0.955 and 0.91. That tunable applies to
every process and thread of a node, and only if the server's environment has it.

### What failed

| Attempt | Result |
|---|---|
| Running the kernels of `trial_balance` on 128 to 1,024 rows at a time, so that their vectors stay in the L1 cache | 1.8 to 2.5 ns per row instead of 1.8 to 1.9, in a microbenchmark. **Wrong guess:** that the L2 cache's bandwidth was the limit. Not built |
| Prefetching the next row group from within the scatter | 0.2 ns per row in that microbenchmark, or 1% of the mix. Not built |
| Comparing each block of nearly sorted values with the sorted keys of a join filter (`bee87c1`) | `claims_by_carrier` 1.12. Finding a block's keys costs as much as testing its rows. Reverted |
| Lists of free blocks in arrays instead of links (`2d115d5`) | 1.00: the cache miss moves to the first store. Reverted |
| Batches of 16,384 or 32,768 rows; the program's code in huge pages | 1.02 each |
| Prefetches that are temporal, exactly one per line, or at other distances | 0.99 to 1.025, where the control gave 1.01 |
| Prefetching a whole sparse chunk from a selected row per 32, 64, 384 or 640 bytes on, instead of 192 | 1.10, 1.06, 1.02, 1.01 |
| Testing a bitmap by bytes, without prefetches if the values are close | No change |

What remains in the mix on 8 nodes: unpacking and filters 27%, scatters 7%, lookups 5%, allocation 5%, and the fixed
work per chunk 4%. With 100 sessions the cores were 9% idle at the default of 16 admitted queries, and 3% to 9% at 32
or 48, in single slots of 5 s.

## Changes of the first round

| Change, against its parent | Effect |
|---|---|
| A dimension's columns are indexed by key (`PayloadArray`), in one pass instead of up to five | -6% on eight reports; `trial_balance` -9% |
| DISTINCT appends and sorts its first million keys, if most are distinct | `active_customers` -36%, and -35% with 3.25 million customers |
| 500 instead of 7 blocks per size in glibc's thread cache | The allocator fell from 6.6% to 4.2% of the samples. `customer_statement` -13%; the mix -1% |
| Whole row groups per batch (timed with the two reverted kernels below) | `trial_balance` -8%, `claim_exposure` -5%; the mix -1% |
| Prefetching 64 rows ahead in tables above 256 kB | `top_customers` -4% and -7%, `claim_exposure` 0% and -8%, in two runs |
| Runs of one group are summed (timed with the previous and the next row) | `monthly_revenue` -5% |
| The next row group is filtered while sparse rows are prefetched | `brand_history` -4% |
| Non-temporal prefetches of scanned columns, on AMD | The mix -4% and -2.5%, in two runs |

[scan.md](scan.md) found no gain in non-temporal prefetches with one query on one core. The likely
difference is that eight nodes share the L3 cache here. Intel processors were not measured.

With 3.25 million customers, as on 64 machines, only `active_customers` gained: `top_customers` took
1.05 and `claim_exposure` 0.99 times as long. The `events` workload took 0.95 times as long, and
`billing` 0.92, at 10 million rows. The worst of their 20 queries were `payment_page` with 1.08 and
`visit_gaps` with 1.04. These runs include `48e8742` too. The sixth run of `days_to_pay` takes
0.8 s, and later ones 30 instead of 55 ms, which fits the building of such a copy.

### What failed

| Attempt | Result |
|---|---|
| Testing a large bitmap between steps of its unpacking, so that gathers overlap with prefetches | `lane_margin` 1.01, `brand_history` 1.00. Reverted |
| Piecewise linear blocks in 32-bit lanes | From 11.4% to 10.5% of `claims_by_carrier`. Reverted |
| Addressing the constant addends of a count by a mask | `trial_balance` +4%: the scatter is bound by instructions |
| Packing three sums and a count into two words | 1.2 instead of 1.45 ns per row in isolation, under 1% of the mix. Not built |
| Touching the next chunk's pages together, interleaved prefetch streams, other distances | None beat the current prefetch in every run of a microbenchmark |
| mimalloc, preloaded; huge pages for glibc's heap | 1.05; 0.96. One run each; not adopted |
| Loading several indexes before a scatter's stores | No change. The guess that speculative store bypass was disabled was wrong |

## The main job

8 nodes with mirrors, the coordinator and the clients on 8 cores of an otherwise idle machine; 80 million
shipments, 300 sessions and the default writes, in alternating runs. Sampled answers equal DuckDB's.

After the second round, 20 s after 10 s of warmup. The new build also has other work, and had more writes before
its later runs.

| | Reports per hour | The nodes' user time per report, 32 sessions (ms) |
|---|---|---|
| With the four changes | 465,100; 485,100; 551,900 | 55.5; 45.2; 51.1 |
| The same with `mpp.enable_join_cache = off` | 391,500; 461,200; 424,100 | |
| `2a3f4de`, before them | 502,700; 418,300; 554,900 | 53.5; 48.0; 45.9 |
| DuckDB 2.0.1, no writes, best session count | 108,600; 116,500; 113,800 | |

The ratio of the medians to DuckDB is 4.3, or 3.7 without the join cache, against a target of 5.5. The older build
has 4.4. Runs of one build differ by up to a third, so these show no gain and could not resolve one of 4%.

After the first round, 30 s after 12 s of warmup:

| | Reports per hour |
|---|---|
| `255aba5` | 472,800; 473,400; 443,400 |
| The same with `mpp.enable_join_cache = off`, 18 s | 320,800; 413,000; 414,000 |
| `7d6d4fd` | 448,600; 288,100; 348,700 |
| DuckDB 2.0.1, no writes, best session count | 107,200; 87,400; 107,800 |

The ratio of the medians was 4.4. The join cache gives 14%; its absence
also voids the nodes' copies, which stayed enabled. The host withheld CPU time during the first run of
the first two rows, and the second run of the last two.
