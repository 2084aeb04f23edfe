# Matching aggregations against incremental views

Reports name only base tables, so a view helps only if the optimizer substitutes it. Its rows are
signed: a group has several, and those of an emptied group add up to 0. The options below were
compared by reasoning; only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| When to match | On PostgreSQL's query tree: derived tables hide the filters. Before lowering: `DISTINCT` and grouping sets need rules of their own | After lowering and filter pushdown, where both are nested plain aggregations |
| Emptied groups | Merge the view's rows first: one more hash aggregation and exchange of all rows read | Pass signed rows through the query's joins, and test each result group's count. Only `min`, `max` and `any_value` of keys need an inner aggregation |
| Cost | A formula on row counts, which misses change terms and partial periods | Build each matching tree, and apply one estimate to all. Its constants are guesses |
| Planning time | Bind each view for each query | A session keeps a flat pattern per view; only a match binds scans |
| Partial months | A union of three whole queries, which repeats each dimension join | An append below the joins. Each partial period is an aggregation that is matched again |
| Changed dimensions | One term per table: 11 joins of 11 tables for the largest report | Assume that tables joined by a unique key are unchanged, test that at run time, and restart with all terms |
| That test | A further branch of the append: it needs an exchange, and stops join filters | A mark join above the change terms, whose build side fails on any row. The first version had an anti join, which the optimizer swapped, so an empty term skipped the test |

## Cases that are easy to get wrong

- `sum(f * d)` as `sum(sum_f * d)`: a NaN in `d` must be counted and skipped, or an emptied group makes the sum NaN.
- `sum(x + y)` from two sums: a row with only NaNs in `x` has a NULL sum, which would drop its `y`.
- `sum(CASE ... ELSE 0 END)` has scale 0 until a row takes another branch. Each branch has its own count.
- `GROUP BY` an unconstrained numeric of a dimension could return the 1.0 of an emptied group for 1.00.
- Integer products are not distributed, since the query's overflow error would disappear.
- A date's round trip through `timestamptz` changes it in zones that skipped a day, so only UTC removes it.
- A snapshot from before `SET NOT NULL` sees NULLs. No view replaces a table with a constraint that the snapshot does not see.

## Measurements

Jarrow with 10 million rows, 4 nodes and 8 views, on 32 cores with a load average above 60. The times are
medians of 7 alternating runs, in milliseconds, and differ by up to 1.6x between equal plans. All 84
results were equal with and without views. They precede the change to a mark join.

| Report | Tables | View |
|---|---|---|
| `brand_history` | 16.9 | 8.1 |
| `trial_balance` | 32.0 | 23.7 |
| `monthly_revenue` | 15.8 | 12.2 |
| `facility_trend` | 17.9 | 16.2 |
| `lane_margin` | 16.0 | 16.9 |
| `carrier_scorecard` | 10.1 | 10.8 |

The two views of `claims` were not used. Optimization took 0.2 to 0.7 ms longer for the reports without a
view, and 0.5 to 1.9 ms longer for these.

## Not built

Group pruning needs row counts of one scan, so it does not apply above a view. The inner side of
`EXISTS` is not matched unless it aggregates.
