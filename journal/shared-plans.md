# Computing a repeated subplan once

Each reference to a CTE was a copy of its plan. TPC-DS 14, 23, 47 and 57 spent most of their time in
the second and third copy. A CTE whose copies could differ (LIMIT, `row_number()`, a float sum) ran once,
but as a host source, so all its rows passed through the coordinator.

## What to share

| Option | Verdict |
|---|---|
| Store every CTE with several references, as PostgreSQL does | Rejected: the references lose their filters. TPC-DS 4 reads one UNION ALL branch and one year per reference |
| Store it with the OR of the references' filters | Rejected: it stores the union of rows that were each needed once |
| Push filters into each copy, then share the subtrees that are still equal | Chosen. It never loses a filter, and also finds repeated views, subqueries and the copies that decorrelation makes |

Sharing can still lose: the keys of a join filter a copy's scans at run time, and cannot filter a shared
plan. Two copies that each read ten customers would become one that reads all. So at least one copy must
be needed whole. A trial distribution then estimates whether the work is 3 times the stored groups, or 30
times the stored rows of a join. These factors were chosen, not tuned.

## How to run it

| Option | Verdict |
|---|---|
| Stream to all readers with bounded buffers | Rejected: a join reads its build side before its probe side, so two readers of one stream deadlock |
| The first reader computes the rows | Rejected: a reader may be closed in one process and started in another, but exchanges need all senders |
| A slice of its own stores the rows, and spills | Chosen. It never blocks, and stops when its last reader is closed |

A mistake: a subquery that fell back to a host source left its shared plans behind. They made the source
look distributable, and planning recursed until the stack limit. The random tester found it.

## Other uses

- `count(*) OVER ()` gathered every row. It is now a join of the stored rows with their aggregate.
- A rollup aggregated one copy of the finest groups per set. From 30,000 groups per node on, each set is
  now computed from its least superset. In TPC-DS 67 the sets' partial aggregation took 2,001 ms of the
  slowest node, and now takes 325 ms in total (single runs of EXPLAIN ANALYZE).

## Measurements

Scale factor 10, 8 nodes on 8 cores of a busy machine, the best of two or three executions. The two builds
ran one after the other, and also differ in other changes to joins and aggregation, so only ratios of about
2 or more can be attributed to sharing.

| Query | Before, ms | After, ms |
|---|---|---|
| TPC-DS 14 | 350 | 137 |
| TPC-DS 23 | 881 | 303 |
| TPC-DS 47 | 348 | 153 |
| TPC-DS 57 | 291 | 128 |
| Parts whose quantity in `lineitem` is above the average | 553 | 208 |
| The top 20 of 15 million orders with `count(*) OVER ()` | 4,996 | 72 |
