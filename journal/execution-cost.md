# The CPU cost of a report on a data node

## Problem

Execution is about half of a node's time on 64 machines, and nearly all of it on one machine. The goal
was 1.5 times less CPU per report. The changes below give 1.2 times on 8 nodes (0.83 of the mix's CPU
time), and about 1.1 times on one: a miss.

## Method

Two clusters with hard links to the same segment files shared 8 cores, and ran the same 8 to 80
reports in turn, 6 to 30 times. A figure is the median ratio of the data nodes' CPU time, and all
answers were compared between the two. The machine's other 24 cores had a load average of 45 to 150.
Equal builds agreed within 0.4% on the mix, with quartiles of -3% and +6%, so a change below 3% is
only indicative.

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

The unpacking and filter kernels take 21% of the CPU, or about 11 ms for 118 MB. That is the bandwidth
of 8 busy cores, so narrower lanes cannot make them faster. The kernel takes 10% to 12%, and exchanges
about 8%. The rest is spread over passes of 1% to 4% that wait for the L2 cache, or for misses of it.

## Changes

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

## What failed

| Attempt | Result |
|---|---|
| Testing a large bitmap between steps of its unpacking, so that gathers overlap with prefetches | `lane_margin` 1.01, `brand_history` 1.00. Reverted |
| Piecewise linear blocks in 32-bit lanes | From 11.4% to 10.5% of `claims_by_carrier`. Reverted |
| Addressing the constant addends of a count by a mask | `trial_balance` +4%: the scatter is bound by instructions |
| Packing three sums and a count into two words | 1.2 instead of 1.45 ns per row in isolation, under 1% of the mix. Not built |
| Touching the next chunk's pages together, interleaved prefetch streams, other distances | None beat the current prefetch in every run of a microbenchmark |
| mimalloc, preloaded; huge pages for glibc's heap | 1.05; 0.96. One run each; not adopted |
| Loading several indexes before a scatter's stores | No change. The guess that speculative store bypass was disabled was wrong |

Not built, with estimates from the profile: counters indexed directly by a dense key (2%), filters in
8-bit lanes (1%), and aggregation by foreign key before the join, whose lookups now cost as much as
its larger table would. The largest remaining step is a pipeline whose vectors stay in the L1 cache.
At 2.5 microseconds of fixed cost per batch, that needs operators that allocate nothing.

## The main job

8 nodes with mirrors, the coordinator and the clients on 8 cores of an otherwise idle machine; 80 million
shipments, 300 sessions and the default writes; 30 s after 12 s of warmup, in alternating runs. Sampled
answers equal DuckDB's.

| | Reports per hour |
|---|---|
| `255aba5` | 472,800; 473,400; 443,400 |
| The same with `mpp.enable_join_cache = off`, 18 s | 320,800; 413,000; 414,000 |
| `7d6d4fd` | 448,600; 288,100; 348,700 |
| DuckDB 2.0.1, no writes, best session count | 107,200; 87,400; 107,800 |

The ratio of the medians is 4.4, against a target of 5.5. The join cache gives 14%; its absence
also voids the nodes' copies, which stayed enabled. The host withheld CPU time during the first run of
the first two rows, and the second run of the last two.
