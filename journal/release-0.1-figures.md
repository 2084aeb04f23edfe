# The figures of release 0.1.0

This was the performance page of that release. All figures are from virtual machines on shared AMD EPYC hosts with AVX-512, against DuckDB 1.5.1.
Machines of one size differ in speed by up to 2x, and one machine by 20% within minutes. The commands
are subcommands of `python -m bench`, which [bench/README.md](../bench/README.md) describes. A list or
range gives every run. The build is `625be32` unless another is named; `117860b` adds only fixes for
nodes with many threads.

## One machine

8 data nodes, the coordinator and the clients share 8 cores and 32 GiB; DuckDB gets the same cores.
The warehouse has 80 million shipments. Answers were compared with DuckDB's.

| Measure | Command | Result | Target |
|---|---|---|---|
| Reports per hour, 300 sessions, no writes | `main-job` with the write rates at 0 | 379,000 to 402,000; DuckDB at 4 or 8 sessions: 45,000 to 48,000 (`throughput`). **7.9x** at least | 5x |
| The same with 1,000 sessions | `main-job --analysts 1000` | 374,000 | |
| Each report alone | `latency` | Geometric mean **5.6x to 5.8x**; the least gain is 2.0x | 4x; none slower |
| After 30 minutes of loads and corrections | `main-job --warmup 1740`, then alternately with a fresh read-only cluster | **107%, 87%, 86%** of the read-only rate; minute 30 itself had 361,000, 82%. Report p99 4.7 s; commit p99 34 to 37 ms | 90%: missed; 100 ms |
| TPC-H queries, scale factor 10 | See below | Geometric mean 5.0x to 5.4x; none slower | 1.5x |
| TPC-DS queries, scale factor 10 | See below | Geometric mean 5.9x to 6.3x; the worst is 2.1 times slower | 1.5x; none 3x slower |
| CSV load, 2.9 GB | `csv-load --rows 20000000` | **3.6x** with `ON_NODES`, **2.4x** through the coordinator | 2x |
| Disk | `pg_total_relation_size` | 2,979 MB, 79.96% of DuckDB's file | 80% |
| Two-row transfers, 32 clients | `key-access` | 2,500 to 2,600 a second, **23%** of one plain PostgreSQL | 40%: missed |
| Lookup by integer key, by uuid key | `key-access` | 22,000 to 27,000 a second, **30%** | 40%: missed |
| Workload `events`, 24 million rows | `latency --workload events` | Geometric mean 3.5x to 3.7x; none slower | |
| Workload `billing`, 24 million rows | `latency --workload billing` | Geometric mean 2.8x to 3.0x; 1 of 10 queries is slower, at 0.5x to 0.7x | |

![Time of each report](images/latency.svg)

Against the baseline commit `35d47a4`, alternately on that machine, 300 sessions reach 1.33x, 1.32x and
1.47x its rate of 281,000 to 316,000, and `latency` is 1.21x.

The TPC-derived queries are not in this repository, and these are not TPC results. Fact tables were
distributed by order or item key and the others replicated, except TPC-H's `part`, `partsupp` and
`customer`. Each time is the better of two executions, in three runs; DuckDB's are from one run. The
values and order of all 121 results equal DuckDB's, apart from a tie in TPC-DS query 49 that its doubles
split. At scale factor 1 they equal plain PostgreSQL's.

### Why the targets are missed

- **Under writes**, a report costs 12% more on the aged table, mostly because the loads have added 17%
  more row groups to the current year. The writes and compaction share the cores too.
- **Transfers and lookups** are bound by thread wakeups. A lookup has twice as many as in plain
  PostgreSQL: the cores spend 40% of their time in the kernel, 30% in programs and 29% idle. A transfer has
  about 22 wakeups, and waits for a vote before the commit record.
- `billing`'s slower query has a window without PARTITION BY, which one session evaluates.

## 64 machines

64 data nodes with one core and 4 GiB, a coordinator with 4 cores, a client machine, TLS, and no mirrors.
The warehouse has 1.3 billion shipments, and the writes are running. The network is tunneled through the
nodes' own cores, and a round trip takes about 6 ms.

| Measure | Command | Result | Target |
|---|---|---|---|
| Reports per hour, 300 sessions | `main-job --warmup 40 --duration 80` | `117860b`: **99,400 to 100,000, 3.0x**; report p99 17 s, commit p99 117 to 140 ms. `625be32`: 96,000 to 99,900, and 81,000 to 87,700 (2.5x to 2.7x) while one machine was slow | 3x: met without margin |
| DuckDB on each of those machines, with 1/64 of the rows | `throughput --sessions 1` | Median 32,900; 22,600 to 53,200 | |
| 300 analysts with 20 s think time | `main-job --think-time 20 --duration 70` | p50 0.16 s; **p99 0.75, 1.05, 1.10 s**, and 1.3 to 2.1 s while one machine was slow | 1 s: missed |
| The same beside a join that runs throughout | | p99 2.8 s, while one machine was slow | 1 s: missed |
| Rate relative to 8 nodes | See below | **65%**, or 55% while one machine was slow | 70%: missed |
| 200 commits a second, 300 sessions | `main-job --corrections-per-second 200 --duration 40` | Held; commit p99 213 ms | 250 ms |
| One node killed at peak, started 10 s later | `main-job` | Errors while it is down; the full rate within 6 s of its start | 90% in 30 s |
| Loading from the nodes | `load --node-generator` | 165 s | 300 s |
| Coordinator's CPU per report | `perf record -a`, on `1c4ea82` | 16 ms in the server, and 15 ms in the tunnel | |

In each of the 18 `main-job` runs, the totals reconciled to the cent, and 12 sampled reports equal
DuckDB's answers at their snapshots, on all 1.3 billion rows.

| Nodes, 20 million shipments each | 8 | 16 | 32 | 64 |
|---|---|---|---|---|
| Reports per hour, median of 3 | 152,200 | 76,600 | 116,800 | 83,400; 98,500; 99,600 |
| Loading, which also waits for the slowest machine (s) | 89 | 165 | 132 | 165 |

![Reports per hour by node count](images/scaling.svg)

### Why the targets are missed

**The slowest machine sets the rate**, because every report scans on every node. Each size ran on other
machines. Among the 16, and at first among the 64, one machine needed twice the median's executor time
for the same rows and lost 11% to 15% to other guests, while the median machine was 40% to 50% idle.
Joins and groupings above a repartition avoid such a machine, but scans cannot.

With think time, the analysts ask for 55% to 65% of the capacity. `claim_exposure` is 3% of their
reports and has a median of 0.5 to 0.7 s, so its tail is the p99. The mean node's cost per report, on a build shortly before `625be32`:

| Report | Share of traffic | Executor (ms) | Network and kernel (ms) | Sent (kB) |
|---|---|---|---|---|
| `claim_exposure` | 3% | 82 | 63 | 4,100 |
| `trial_balance` | 3% | 61 | 6 | 4 |
| `full_star` | 8% | 24 | 11 | 730 |
| `active_customers` | 6% | 21 | 13 | 1,000 |
| `claims_by_carrier` | 6% | 16 | 16 | 570 |
| `top_customers` | 10% | 18 | 9 | 540 |
| `brand_history` | 6% | 21 | 5 | 27 |
| The other five | 58% | 2 to 8 | 1 | under 10 |
| All, by weight | | 15 | 6 | 330 |

## Other sizes

| Case | Result |
|---|---|
| 64 nodes on one 8-core machine, 2 million shipments | Created in 6 s; the 12 reports take 7 to 24 ms |
| 256 nodes on the same | Created in 24 s; 22 to 101 ms |
| One node with 16 cores, 80 million shipments, on `117860b` | 4.2x to 4.5x DuckDB on 11 reports alone; 679,000 to 747,000 an hour with 8 sessions, 7.1x to 7.9x. DuckDB's `claim_exposure` [is wrong](../bench/README.md) at this thread count; with its faulty optimizer off, 200 reports were equal |
| 16 GB of data on 8 nodes with 4 GiB of memory in all, 30 sessions under writes | 9,800 reports an hour while reading 1.2 GB/s, against 70,000 with 32 GiB while the cache was filling; commit p99 2.4 s against 56 ms. The totals reconciled |
| One cold scan there | 3.1 GB at 1.6 GB/s; 20 parallel direct reads get 1.9 GB/s |
| Eight such scans at once | 6.3 GB in all, since they share their reads; 6.1 s against 1.9 s for one |
