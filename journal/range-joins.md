# Range joins

## Problem

`day BETWEEN first_day AND last_day` was evaluated for every pair of rows, or for every pair with
equal keys, as in a join with exchange rates by currency and period.

## Decision

The build rows are sorted by key and lower bound. A probe finds the last row whose lower bound fits
by binary search, and walks backwards. Each entry links to the previous one with a greater upper
bound, so the walk skips intervals that end too early, and one long interval does not make it visit
all later ones. A walk is never longer than the nested loop.

The index only proposes candidates, and the join's conditions decide. So it needs no strict and
non-strict variants, serves every join kind and spilled partitions, and can use the storage layer's
order keys for all types that have them. An operand that raises an error on a batch makes that bound
unlimited, because an earlier condition may exclude the row.

An interval tree would bound the walk for deeply nested intervals, but needs a stack per probe row.
The prober keeps one position per row, as it does for lists of equal keys.

## Gain

3.2 million shipments, 8 nodes on a loaded machine, elapsed ms of two runs.

| Join | Before | After |
|---|---|---|
| 261 weeks | 746, 622 | 50, 48 |
| 12 currencies with 261 weeks each | 580, 534 | 46, 38 |

## What remains

The optimizer still costs, and EXPLAIN still names, a join without keys as a nested loop. The index
is built in one step, without yielding. Host expressions, intervals and numerics outside 38 digits,
such as Infinity, give no bound. Text is compared by its first 8 bytes.
