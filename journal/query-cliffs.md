# Keeping reports on the data nodes

## Problem

A wrong estimate, or one unsupported aggregate, moved a whole query to one coordinator thread.

## Wrong estimates

| Option | Assessment |
|---|---|
| Cost gathers and broadcasts by upper bounds | A filtered fact table is bounded only by its size, so star reports would lose their gathers. Not built. |
| Let the exchange change its kind at run time | The slice above must exist on the coordinator and on all nodes, and the senders must agree. Not built. |
| Limit the rows of the exchange, and plan again | Chosen. Good plans are unchanged, and at most two partial runs are wasted. |

The 12 Jarrow reports, with 25 parameter sets each on 8 million rows, have the operator trees of 0.1.0, and none
restarts. Two estimates were also corrected, to avoid the restart: the distinct count of a column with one
dominant value, and the join of an expression with a column.

Frequent join keys come from `pg_statistic`. Sending their rows round-robin was slower than the skew itself
(134 ms against 67 ms), so they now stay on their node. If the other input is already in place, its extra
exchange still doubled the time (60 ms against 28 ms on 4 nodes of one machine), so that case needs a key with
four nodes' shares of the rows. No gain from spreading has been measured; it needs separate machines.

## Results

5 million rows on 4 nodes of one machine with 32 cores and a load average of about 90. Versions alternated,
three runs each; the ranges are in ms. Other parts of the engine changed between the versions too.

| Statement | Mechanism | 0.1.0 | Now |
|---|---|---|---|
| Percentile beside a variance | One-pass moments | 1,707-1,765 | 184-249 |
| Regression slope, 15,000 groups | The same | 357-417 | 132-174 |
| `count(DISTINCT (a, b))` | Fields as keys | 1,906-2,715 | 12-30 |
| Underestimated groups | Estimate, row limit | 212-343 | 127-153 |
| Underestimated join | Row limit | 1,018-1,825 | 544-566 |
| Window above a join on an expression | Estimate | 960-1,259 | 343-397 |
| OR of 50 pairs | Semi join with the pairs | 164-183 | 8-10 |
| `mode()` | Weighted ranks of partial groups | 388-482 | 34-43 |
| Median of intervals | Ranks | 1,481-1,791 | 182-187 |
| 40 sums of `x + k` | One sum and count | 33-40 | 6-9 |
| `min` by an ICU collation, 1 million rows | Collator in the accumulator | 236-282 | 10-15 |
| `TABLESAMPLE BERNOULLI (0.1)` | Hash kernel | 1,729-1,797 | 34-59 |
| `md5(t::text)`, 300,000 rows | Anonymous rows | 754-1,045 | 173-225 |
| As-of join of 17,000 rows | Interval join | 593-709 | 13-18 |
| `rank()` without PARTITION BY | Range partitions | 418-493 | 337-513 |
| `ntile(10)` without PARTITION BY | The same | 887-1,098 | 475-526 |
| `lag()` without PARTITION BY | The same | 627-822 | 380-576 |
| 12 chained CTEs | Shared plans | 1,538-2,062 | 14-23 |
| FULL JOIN on a constant, 20,000 rows | Condition as a key | 1,229-1,432 | 7 |
| All of 1,096 partitions (7-9 ms unpartitioned) | One scan | 81-170 | 46-117 |
| 7 of 1,096 partitions (4-17 ms unpartitioned) | The host's pruning | 17-34 | 6-18 |

A report over all partitions misses the target of twice the plain table's time. The nodes capture each
partition in each shard and open its tiny segments, and the coordinator opens each relation several times.

## What became slower

Queries that were written afterwards, against each new mechanism, found these.

| Query | 0.1.0 | First version | Now | Change |
|---|---|---|---|---|
| As-of join of 20 rows with 5 million | 5-7 | 620-988 | 5-8 | A semi join with the outer keys comes first |
| Collated `min` | 236-282 | 1,637-1,926 | 10-15 | It had sorted all values |
| CTE grouped by a float, with two filtered references | 12-18 | 268-355 | 10-12 | The shared plan gets the OR of the filters |
| As-of join of one row, without an equality | 10-18 | | 219-272 | Kept: it sorts the table once, whereas the old plan was quadratic |
| Median of nearly unique integers | 349-685 | | 516-615 | Kept: the partial aggregation finds no duplicates |

## A workload written without knowledge of the engine

A card issuer's 31 reports and 6 writes on 10 million payments were first timed unchanged, on 8 nodes and
8 cores. The 30 reports that DuckDB 2.0.1 can run had a geometric mean of 2.5x, and three took over 3 times
as long as there. Wall times in ms, from separate runs on a loaded machine:

| Report | Cause | Mechanism | Before | After |
|---|---|---|---|---|
| `mode()` beside `corr()` | Moments prevented the merging of equal rows | They are merged if all ranked calls are modes | 4,074 | 89 to 113 |
| `EXISTS` of a later payment | The build side was the whole table | Constant bounds pass through inequalities | 291 | 12 |
| Deviation from a window's mean | A square root and a division of the totals for each row | Evaluation per run of identical arguments | 1,202 | 152 to 181 |
| Percentiles of an integer | Its cast to a float prevented merging | The cast is recognized | 290 | 164 to 207 |

One answer differed from DuckDB's, in the last digit of a rounded quotient, and equalled PostgreSQL's.
A histogram by `floor(amount / 25)` still takes 2 to 3 times as long as on DuckDB, which divides floats: the
column has too many values to be memoized.

Left joins to a unique key whose columns are unused are now removed, as PostgreSQL does.

## Hypothetical-set aggregates, and a time zone per row

`rank(5) WITHIN GROUP (ORDER BY a)` is one more than the count of rows with `a < 5`, so the four hypothetical-set
aggregates are bound as counts and need no sort. Over 5 million rows one takes 6 to 8 ms on 8 nodes.

`AT TIME ZONE` with a column sent every row to an evaluator. The session cannot send the rules, because it does not
know the names. Each task now asks its evaluator for the rules of each new name. 500,000 rows in three zones take
4 to 6 ms, and 4 ms with a constant zone. An evaluator's first use of the zones took 80 ms. A batch with an
abbreviation whose offset has changed, such as MSK, still goes to the evaluator.
