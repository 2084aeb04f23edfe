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
