# The optimizer

## Problem

On the 64 test machines a node sends about 105 MB/s and scans 16 to 20 GB/s, so a byte sent costs
nearly 200 times a byte scanned. Join order and row movement must be chosen together. The
coordinator plans every report, so planning must also stay near a millisecond.

## Options

1. **Convert the host's plan and add exchanges afterwards.** Rejected: the host's cost model knows
   no network, and stops reordering at `join_collapse_limit` (8) while `full_star` joins 13 tables.
2. **A Cascades search, as in ORCA.** Rejected without a trial: much more code, for a report that
   may take 15 ms in all.
3. **Dynamic programming over relation sets, keeping the three cheapest distributions of each.**
   Chosen, for up to 8 relations. A 13-table star has 4,096 connected sets, so larger graphs are
   first merged greedily down to 6 components.

Outer, semi, anti and mark joins are relations of the same graph that may only be a right side, once
the relations that their condition reads are present. That one rule lets a selective `IN` subquery
move down to its table, with no separate rewrite.

## Decisions

- **Every aggregate is one of count, sum, min, max and any_value.** Each is combined by one of the
  same five, so two-phase aggregation, DISTINCT aggregates and grouping sets are all the same split,
  and the executor has no partial states to serialize.
- **A key's domain ignores filters on other columns.** The rows of a filtered dimension divided by
  that domain are the selectivity of the join, which is what orders a star.
- **Partial groups go to the coordinator when they are few.** A repartition sends at least one
  message per node pair, which costs more than a few thousand rows do.

## Changes after TPC-H and TPC-DS at scale factor 10

8 nodes on 8 cores of a busy machine, best of two runs, so differences under 1.5x are noise.

| Change | Effect by itself |
|---|---|
| Gather partial groups only while they cost less than a repartition's fixed cost. The first rule compared total costs and weighted the coordinator by 1/4, so with 4 nodes or fewer it gathered any number of rows | TPC-H 17 on 3 nodes had gathered 3 million rows at scale factor 1 |
| A filter that leaves few rows of a wide calendar selects dates that are in use. `date_dim` spans 200 years and the facts 5, so one year had been estimated at 0.5% of the facts instead of 20% | Estimates within 10% of the actual rows; no measurable change in time |
| Fold constant comparisons, and drop the UNION ALL branches that they exclude | TPC-DS 4: 4,340 to 4,136 ms. A wrong guess: the dead branches were not the main cost |
| Aggregate by the foreign key before joining a large dimension that only names the groups | TPC-DS 4: 3,072 to 1,142 ms; 11: 1,086 to 444; 74: 680 to 219; 22: 292 to 70 |

Early aggregation evaluates the aggregates' arguments on rows that the join would have removed, so it
is skipped if an argument can raise an error.

CTEs with several references have their own entry, `shared-plans.md`.

## Changes after the first run on 64 machines

- ANALYZE put the Zipf-distributed `shipments.customer_id` at 75,000 distinct values, where there are
  3.2 million, so aggregates looked smaller than the dimension. Above 10,000 values, the width of an
  integer column's histogram now replaces the estimate, if it is at most 100 times larger.
- The cost of a stream was a guess of 25 µs. `lane_margin` repartitioned 64 groups per node and took
  50 ms of the cluster's time, against 18 ms for `monthly_revenue`, which reads as many rows and only
  gathers. It is now 120 µs.
