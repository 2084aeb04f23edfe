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

## Not tried yet

Omitting the change terms of tables that no commit has written since the base;
copies for the change terms of joined fact tables; and several machines, where copies save network work.
