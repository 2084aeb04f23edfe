# Copies and views in the main job

## The problem

The target is 5 times the rate on base tables, with 160 million rows on 4 cores. The first measurement gave
[1.8x with views, and nothing with copies alone](../docs/performance.md#copies-and-views).

## Where the time goes

Median milliseconds in the three runs of that measurement. They include the wait behind 15 other analysts, which
is about the same in the first two columns.

| Report, weight | Base tables | Copies | Copies and views | Reads, with views |
|---|---|---|---|---|
| `carrier_scorecard` 14 | 179 to 193 | 161 to 178 | 75 to 92 | A view |
| `trial_balance` 3 | 527 to 564 | 535 to 657 | 82 to 111 | A view |
| `customer_statement` 12 | 179 to 188 | 215 to 230 | 112 to 134 | A copy |
| `top_customers` 10 | 474 to 488 | 353 to 387 | 178 to 261 | A copy |
| `active_customers` 6 | 363 to 393 | 359 to 401 | 170 to 201 | A copy |
| `full_star` 8 | 574 to 623 | 542 to 595 | 274 to 454 | A copy |
| `claims_by_carrier` 6 | 391 to 416 | 446 to 488 | 233 to 297 | Not sampled |
| `claim_exposure` 3 | 532 to 698 | 778 to 858 | 473 to 755 | Two copies |

Six reports, 55% of the traffic, read views. The others bound the mix, and three of them are slower with copies.

CPU milliseconds of the four nodes, plus those of the session, with 20 million rows, one client, no writes and a busy
machine; one series of six queries each:

| Report | Rewrite off | On |
|---|---|---|
| `brand_history`, a view of 0.2 MB | 68 + 3.9 | 10.9 + 5.7 |
| `monthly_revenue` | 20 + 2.5 | 12.3 + 6.9 |
| `trial_balance` | 122 + 4.4 | 49 + 5.9 |
| `customer_statement` | 19 + 3.7 | 11.3 + 3.0 |
| `full_star`, which matched nothing | 68 + 8.5 | 71 + 12.5 |
| The mix | 42 | 29 |

## Causes

- **A view's plan has a fixed cost of about 15 ms**, against about 3 ms for a manual rewrite on a static table. At the
  target, a whole report may take 17 ms. The plan of `brand_history` has over 25 operators, because each dimension adds a change
  scan, an aggregation and a join. Its profile on the nodes is flat, apart from `malloc` and `free` with 21%.
- **The cost model rejected both views of `claims`** at 20 million rows, as more expensive than the copy.
- `full_star` has no view: its keys would leave 1.2 rows per group even at 1.3 billion rows.
- A read of one customer asks all nodes for its difference.

## A second profile

With 40 million rows, four one-thread nodes, one client and no writes, on a shared but quieter machine. Each figure is one
series of six queries, in CPU milliseconds of the nodes.

- **The fixed cost of 15 ms did not reproduce.** Five reports on small views took 3.2 to 3.7, and 1.5 to 2.2 in the session.
- The mix took 24.8 on base tables and 10.9 with views. Of the latter, 8.0 are the five aggregations without a usable view:
  `full_star` 2.8, `claim_exposure` 1.7, `top_customers` 1.6, `claims_by_carrier` 1.1 and `active_customers` 0.8.
- A monthly ledger of 1.7 MB, with the daily one for the partial month, reduced `trial_balance` from 30.3 to 7.5. It was added.
- A view by month and customer, of 25 MB, reduced `claim_exposure` from 56.5 to 49.4, which is within the noise. It was left out.

## A third round

With 80 million rows and four one-thread nodes. The machine was shared, with a load of 20 to 70 on 32 cores, and equal runs
differed by up to 1.7x. Figures are CPU milliseconds of all nodes per report, from one series of 10 to 30 queries.

| Change | Effect by itself |
|---|---|
| The view `margin_quarters`, 161 MB | `full_star`: 14.8, against about 70 from a copy |
| A comparison with NaN converts no row to text | `top_customers` from a view: a projection of 29 ms per node takes 0.4 |
| A reader omits the terms of unwritten sources | `claims_by_carrier` chooses its view: 44 to 2.3, or 6 to 9 under writes. Without writes, small views: 4.4 to under 2 |
| A few rows adopt an append's distribution | No repartition of a view by customer; not timed |
| An append's estimates ignore its small branches | The right join order for `top_customers`; no gain without the next change |
| A join filter enters some branches of an append | `top_customers` from a view, under writes: 95 to 48 |
| Aggregation of an append before a join | The same: 48 to 41, which is within the noise |

**The earlier verdict on `full_star` was wrong.** Its view has nearly as many groups as rows, but its rows are joined and
filtered already, and it is sorted by three parameters, so a report reads one 75th. It keeps `carrier_id` and `currency_id`
as keys: an update of a joined rate would change about 5% of all rows.

**Write horizons.** The coordinator keeps, per storage, a gxid above those of its writers. The first version gave wrong sums, and a
planner bug was suspected. It had missed `DELETE`, whose write operator names no storage, so readers saw old rows. It also
ignored the session's buffered rows, which are sent only after planning. One shared horizon for all writes through a partitioned
table seemed able to miss a partition that was then detached. A test did not reproduce that, but each partition now has its own.

### Views by customer lose to the copy

They were also tried on 44 million rows that emulate four of the 64 nodes at 6.5 billion: a million customers, 220 days.

| Keys | `top_customers` | `claim_exposure` |
|---|---|---|
| None: the copy by customer and day | 108; 129 | 297; 367; 379 |
| Month, customer, currency | 134; 143 | 295; 326 |
| Month, customer | No match | 292; 300 |
| Segment, month, customer, currency | 168; 182 | No match |
| Segment, day, customer, currency | 74 to 96 | No match |

A month leaves a quarter of the rows, but each has three sums, a third of the range still comes from the copy, and the result's
million groups cost the same in all plans. The last view would take about 9% of the base bytes, and each change of a segment would
make it unusable until its next advance. None was kept, and a large view must now halve the estimated cost.

These figures pass a partial month's rows on without aggregating them, so that the sorted runs survive. At 80 million
rows, that made the optimizer prefer the table to the copy. The next commit reverts "Omit the aggregation of a partial
period with few rows per group". A view by month and facility gained nothing.

### Result

`main-job` with 16 analysts for 25 s, alternately with `--base-table-share 1`, under which maintenance still runs:

| | Thousands of reports an hour | CPU ms per report, nodes + coordinator |
|---|---|---|
| Base tables | 293; 272; 276 | 52 + 4.2; 49 + 4.1; 46 + 3.9 |
| Copies and views | 1,143; 1,214; 1,034 | 12.9 + 3.2; 11.5 + 3.1; 12.5 + 3.1 |

That is 4.1x by the rate, and 3.4x by all CPU time. By `mpp.query_history`, the four reports by customer take 68% of the nodes'
time: `top_customers` 26 ms, `claim_exposure` 73, `active_customers` 22 and `customer_statement` 11. The last took 1.5 from
a copy sorted by customer, which the limit on bytes excludes. `full_star` takes 16, `trial_balance` 9, the others 2.3 to 4.
Writes and maintenance take a quarter of a core. The coordinator's profile is flat; optimization is 19% of it.

## The other workloads

16 million rows, one client, no writes; CPU milliseconds of the nodes per report of the mix, alternately:

| | Base tables | Copies and views | Target |
|---|---|---|---|
| `events` | 353; 359 | 137; 145: 2.5x | 4x |
| `billing` | 352; 387 | 225; 244: 1.6x | 2x |

Views by visit and by user and month halved `funnel` and `monthly_active_users`. Distributing `provider_days` by provider halved
`top_providers`. The remaining time is in windows, a deep page, a float sum, and groupings with about one row per group, which no view
shortens. A copy sorted by user and page gained 10% on one report for 46% more bytes, and was left out.

## Not tried yet

Omitting a copy's difference if its table is unwritten; reading a folded view without aggregating it again; a cost for a
change term that looks up a large table by its key. While both of its fact tables are written, a view of their join is
estimated to be as expensive as the tables.
