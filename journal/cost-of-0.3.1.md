# The cost of the correctness fixes in 0.3.1

Release 0.3.0 (`5f47ec17`) ran against `253895ef`, a development commit of 0.3.1. [Later commits](#a-later-commit) had shorter comparisons.
Two figures are worse than 0.3.0's range: **a join with a foreign table takes 29 times as long**, and **the commit p99
with views is 61 ms instead of 42 ms**. The median rates of reports, transfers and lookups are within that range or above it.

## Method

The machine was a virtual one with 32 AMD EPYC cores without AVX-512 and 128 GiB, on a shared host. It ran nothing else.
The commits ran alternately, 0.3.0 first, three times each. Each run started a new cluster with
`taskset -c 0-7 mppctl start --mirrors`: a coordinator and 4 data nodes with default settings on 8 cores. The clients had
the other 24. The steps ran in this order, with the subcommands of [`python -m bench`](../bench/README.md).

| Step | Command | Check |
|---|---|---|
| Load | `load --rows 20000000 --streams 8`, then `VACUUM` | The totals equal DuckDB's |
| Main job on base tables | `main-job --duration 15 --warmup 4 --samples 12 --audit-interval 3 --reference r.duckdb`, with 300 analysts and the default writes | All 217 scheduled writes commit, the totals reconcile to the cent, and 12 sampled reports equal DuckDB's |
| Main job with views | `derive views`, `VACUUM`, the same `main-job`, then `derive none` | The same; 3 further reports use copies or views and equal the base tables' answers |
| Transfers and lookups | `key-access --rows 200000 --repeats 1 --duration 2`, with 32 clients and uniform keys. The cluster was also the `--reference`, which gives two samples a run | The accounts balance, and each lookup returns one row |
| File loads | `COPY ... FROM` one exported file of 3 million shipments, into an empty table with the definition of `shipments` | The row count, two sums and a maximum equal the source's |
| Foreign join | The query below, three times a run | The last result equals that of the join with the heap table itself |

```sql
SELECT g, sum(freight_charge) FROM shipments JOIN f ON i = customer_id GROUP BY 1 ORDER BY 1;
```

`f` is an analyzed `postgres_fdw` table. It refers to a heap table of 100,000 rows on the same coordinator, with 7 values
of `g`. The times include the start of the client. Every check passed in all six runs.

## Results

Semicolons separate the runs, and commas the samples of one run. The ratio is 0.3.1's median over 0.3.0's. The last column
compares 0.3.1's median with the range of 0.3.0's samples.

| | 0.3.0 | 0.3.1 | Ratio | Range |
|---|---|---|---|---|
| Base tables: thousands of reports an hour | 1,653; 1,658; 1,708 | 1,784; 1,692; 1,666 | 1.02 | Inside |
| Base tables: commit p99 (ms) | 33.5; 35.1; 34.0 | 33.1; 38.7; 34.4 | 1.01 | Inside |
| Views: thousands of reports an hour | 3,891; 3,828; 3,877 | 3,701; 4,141; 4,026 | 1.04 | Better |
| Views: commit p99 (ms) | 37.8; 42.2; 42.6 | 62.4; 45.9; 61.0 | **1.45** | **Worse** |
| Transfers a second | 2,908, 3,134; 2,953, 2,861; 2,702, 2,660 | 2,895, 2,750; 2,849, 2,923; 2,838, 2,667 | 0.99 | Inside |
| Integer lookups: thousands a second | 33.7, 38.7; 28.2, 31.0; 30.1, 34.9 | 30.0, 32.6; 28.9, 32.6; 30.8, 33.9 | 0.98 | Inside |
| uuid lookups: thousands a second | 34.6, 30.6; 31.0, 30.0; 31.1, 32.3 | 31.2, 33.5; 33.6, 32.9; 32.7, 31.0 | 1.06 | Inside |
| CSV load (ms) | 623; 758; 717 | 704; 715; 691 | 0.98 | Inside |
| JSON lines load (ms) | 2,673; 3,293; 2,885 | 1,692; 1,781; 1,743 | 0.60 | Better |
| Parquet load (ms) | 649; 719; 705 | 655; 706; 668 | 0.95 | Inside |
| Foreign join (s) | 0.20, 0.20, 0.21; 0.23, 0.23, 0.25; 0.25, 0.24, 0.22 | 6.38, 6.87, 6.65; 6.84, 7.50, 7.26; 6.53, 6.64, 7.21 | **29** | **Worse** |
| Load of the warehouse (s) | 8.20; 7.46; 7.38 | 8.09; 7.60; 7.25 | 1.02 | Inside |
| `VACUUM` after it (s) | 5.79; 4.19; 4.06 | 4.81; 4.99; 4.85 | 1.16 | Inside |
| Build of the copies and views (s) | 7.52; 7.55; 6.64 | 7.12; 6.74; 6.65 | 0.90 | Inside |
| `VACUUM` after it (s) | 4.76; 5.31; 4.56 | 4.32; 4.56; 5.16 | 0.96 | Inside |

## Outside the range of 0.3.0

- **The foreign join** takes 6.8 s instead of 0.23 s. Since [the fix of lost remote writes](bugs/foreign_scan_in_hidden_error.md),
  PostgreSQL's executor runs the join on the coordinator, and this query has no filter, so it gathers all 20 million shipments.
  On a small table and a nearby commit, `EXPLAIN` showed that plan with `Fallback Reason: a foreign table`, while the join
  with the heap table ran on the data nodes.
- **The commit p99 with views** exceeds 0.3.0's worst in all three runs. A run measures about 170 commits, so its p99 is
  the second slowest one. The cause was not investigated.
- **The rate with views** has a median 4% higher, but 0.3.1 also has the slowest run, 3% below 0.3.0's slowest. This shows no gain.
- **The JSON lines load** is faster in all three runs. The cause was not investigated.

Single samples of 0.3.1 are also worse than 0.3.0's worst in one other row: the commit p99 of 38.7 ms on base tables.

## Not measured

Clusters on several machines, failovers, resizes, named snapshots, partitioned tables, volatile filters and stalled clients.
Runs of 15 s do not show the cost of maintaining views over a long time.

## A later commit

`22754eb9` ran against 0.3.0 by the same method, without the file loads and the foreign join. It has the smaller messages of gathers, the
hashing of a cursor's rows, and the admission of bulk changes. The host was much noisier: each commit's own runs differ by up to three
times. Every check passed. The medians of the reports are 11% lower, but the best runs are equal, so these runs neither show nor exclude a cost of that size.

| | 0.3.0 | `22754eb9` | Ratio | Range |
|---|---|---|---|---|
| Base tables: thousands of reports an hour | 1,725; 1,297; 1,667 | 1,438; 1,790; 1,479 | 0.89 | Inside |
| Base tables: commit p99 (ms) | 38.8; 48.4; 34.1 | 37.1; 30.2; 40.0 | 0.96 | Inside |
| Views: thousands of reports an hour | 3,878; 2,717; 2,711 | 1,800; 3,863; 2,430 | 0.89 | Worse |
| Views: commit p99 (ms) | 40.5; 87.0; 65.3 | 94.3; 39.7; 80.5 | 1.23 | Inside |
| A cursor over 10 million rows, with `psql` (s) | 6.9; 7.0; 8.7 | 11.1; 6.9; 7.5 | 1.07 | Inside |
| The same rows with `SELECT` (s) | 5.3; 5.5; 5.9 | 7.8; 5.0; 5.4 | 0.99 | Inside |
| Transfers a second (first sample) | 2,497; 1,065; 1,764 | 1,043; 2,792; 2,728 | 1.55 | Better |

`ddc43eb1` ran only the main job, five times for 20 s. Every check passed, and no run's cores waited for the host for more than 0.5 s.
All medians are inside 0.3.0's range. That of the reports on base tables is 7% lower, so a cost of that size is not excluded.
Three earlier runs of `59d8125b` on a noisy host had medians 5% lower on base tables, and 30% lower with views; the latter did not repeat.

| | 0.3.0 | `ddc43eb1` | Ratio of medians |
|---|---|---|---|
| Base tables: thousands of reports an hour | 1,578; 1,712; 1,716; 1,718; 1,630 | 1,593; 1,537; 1,572; 1,742; 1,634 | 0.93 |
| Base tables: commit p99 (ms) | 33.7; 33.4; 30.0; 34.8; 37.7 | 32.2; 39.8; 31.3; 39.6; 37.6 | 1.12 |
| Views: thousands of reports an hour | 3,619; 4,013; 3,542; 3,699; 3,927 | 4,056; 3,606; 3,441; 3,912; 3,747 | 1.01 |
| Views: commit p99 (ms) | 47.6; 46.4; 43.8; 41.2; 40.1 | 46.8; 45.5; 49.9; 49.0; 46.0 | 1.07 |
