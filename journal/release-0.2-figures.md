# Figures of releases 0.2.0 and 0.2.1

All are of release 0.2.0, apart from the last section. They are from virtual machines on shared AMD EPYC hosts with AVX-512, in
the default configuration. A list or range gives every run. Ratios are against DuckDB 2.0.1 at its best session count, without writes.

## 64 machines

64 data nodes with one core and 4 GiB, mirrors, a coordinator with 4 cores, a standby, and TLS. The warehouse has
1.3 billion shipments, and `main-job` runs 300 analysts and the writes. The network is tunneled through the nodes'
own cores. In every run the totals reconciled to the cent; the reports were not replayed on DuckDB at this size.

| Measure | Result | Target |
|---|---|---|
| Reports per hour, no think time; 60 s each | 170,300; 184,900; 175,700: **3.2x to 3.5x**. Report p99 11 to 12 s; commit p99 147 to 165 ms | 4.5x: missed |
| DuckDB on each of those machines, with 1/64 of the rows | Median 52,600; 35,600 to 65,800 | |
| Release 0.1.0, one run on other such machines | 93,500, or 2.0x DuckDB there | 1.2 times that: met, but not run alternately |
| Mean node's busy time | 92% to 95% | 90% |
| Report p99 with 20 s think time | 0.55 s in 60 s and 1.00 s in 45 s, both beside the history recorder | 0.6 s: missed in one of two runs |
| The same beside a long join, a slow regular expression and three skewed joins; an earlier build | 1.5 s in the worst 15 s; those finish in 3 to 16 s | 1 s: missed |
| A COPY batch beside saturating reports | p50 0.11 s; p99 0.17 to 0.28 s | 1 s |
| 200 commits a second beside saturating reports; one run | Held; commit p99 285 ms; 154,200 reports an hour | 200 ms: missed |
| Rate relative to 8 such nodes with the same rows each (220,600 to 232,600) | 77% by the medians; 73% to 84% | 80%: missed |
| The coordinator | A third of its 4 cores, or 27 ms per report, mostly in the kernel and the tunnel | |
| `load --node-generator` | 177 s and 188 s, on two slightly earlier builds | 4 minutes |
| 252 such nodes, 5.1 billion shipments, a coordinator with 8 cores, no standby | 89,600 reports an hour without writes, with 84 ms of the coordinator per report. With the writes and 1,000 analysts, after one machine was lost: 46,100 and 46,500, or 26% of the rate of 64; none failed; commit p99 1.2 to 1.4 s | 70%: missed |

A report costs each node 20 ms: 12 in programs, 7 in the kernel or stolen by the host, which is nearly all network
work, and 1 idle. The target allows 15. Five reports repartition millions of rows, and take two thirds of the time.
`claim_exposure` is 3% of the traffic and takes about 0.4 s, so it sets the p99.
[The journal](main-job-on-shards.md) has the profile.

### Slow and lost machines

The same cluster with 20 s think time, and the [history recorder](../docs/guarantees.md#the-history-checker) at 50 commits a
second. Each fault ran once, and the table has its worst interval of 15 s. **No report failed.** Before the first fault
of the two runs, the worst intervals had a report p99 of 0.64 s and 1.16 s, and a commit p99 of 0.14 s and 0.13 s. The last
four rows are from the second run.

![Rate and p99 while two machines are destroyed](images/machine-loss.svg)

| Fault of one data machine | Report p99 (s) | Commit p99 (s) | Failed writes | Target for the p99 |
|---|---|---|---|---|
| A quarter of its processor for 30 s | 0.77; 0.68 after 10 s | 0.14 | 0 | 1.5 times the healthy one after 10 s |
| A link of 20 Mbit/s for 30 s | 1.17; the same after 10 s | 0.22; 0.16 after 10 s | 0 | The same: missed, at 1.8 for reports |
| A disk with 20 IOPS for 30 s | 1.16; 1.05 after 10 s | 0.36; 0.15 after 10 s | 0 | The same: missed, at 1.6 for reports |
| `mppctl stop`, and `start` 15 s later | 1.56 | 0.20 | 0 | 1.5 times: missed, at 2.4 for reports |
| Paused for 20 s | 2.46 | 5.6 | 8 | 2.5 s for reports, 6 s for commits |
| Cut off for 20 s | 1.53 | 4.6 | 3 | The same |
| Cut from one other node for 25 s | 3.78 | 2.1 | 3 | The same: missed for reports |
| It loses power while another one is paused for 20 s | 0.83 | 5.7 | 7 | The same |
| Destroyed | 1.05 | 4.3 | 6 | The same |
| Its shards are copied; two copies 84 s after the loss | 1.61 | 0.15 | 0 | Twice the healthy one |
| Then a machine that shared its shards is destroyed | 0.89 | 3.9 | 5 | 2.5 s for reports, 6 s for commits |
| Its shards are copied; two copies 87 s after the loss | 4.03 | 0.19 | 0 | Twice the healthy one: missed, at 3.5 for reports |

An interval has about 220 reports, so its p99 is the third slowest, and varies by 2x without a fault. The driver
repeats failed writes, and all of them committed. Without think time or the recorder, a machine with a quarter of its
processor leaves 77% of the rate for 10 s, and 98% in the next minute (173,500 against 176,600 reports an hour).
[Guarantees](../docs/guarantees.md#figures) has the faults of the coordinator, partitions and a power cut.

### Resizing and backups

One run each, beside the main job with 20 s think time; all but the first on an earlier build. No report failed. On that
build, the history check found no violation in the 22,997 commits during both resizes.

| Step | Time | Bytes | Report p99: before, worst 15 s |
|---|---|---|---|
| 16 to 64 nodes, 325 million shipments | 84 s | An earlier build moved 19.3 GB, of 18.6 GB necessary | 0.25 to 0.38 s, 2.5 s |
| 64 to 48 nodes, while a node and the command are killed | 23 s | 6.4 GB, all necessary | 0.2 to 0.5 s, 0.9 s |
| `backup --on-nodes` of 1.3 billion shipments on 64 nodes | 10.8 s | 50.2 GB | Mostly under 1.1 s, 2.3 s |
| The same with `--base`, ten minutes later | 11.7 s | 0.7% are new | The same, 3.4 s |

Growing misses its target of twice the earlier p99 for about a minute, while the 16 sources split and send their shards. The resized cluster of 48 ran 99% of the
reports of one that was created with 48 nodes.

## One machine

8 data nodes with mirrors, the coordinator and the clients share 8 cores, and DuckDB gets the same cores. The
warehouse has 80 million shipments. Sampled reports equal DuckDB's answers. Three alternating runs:

| Measure | Command | Result | Target |
|---|---|---|---|
| Reports per hour, 300 sessions and the writes | `main-job --duration 20` | 465,000 to 552,000, **4.3x**; commit p99 38 to 51 ms | 5.5x: missed |
| The same with `mpp.enable_join_cache = off` | | 392,000 to 461,000, **3.7x** | |
| DuckDB | | 109,000 to 117,000 | |
| Two-row transfers a second, 32 clients | `key-access` | Without mirrors 3,100 to 3,800, 74% to 77% of release 0.1.0 | 80%: missed |
| Lookups by key a second | `key-access` | Without mirrors 24,000 to 28,000, 66% to 70% of release 0.1.0 | 80%: missed |

Ratios are of medians. Unpacking and filtering run at the memory's bandwidth, and the rest of the profile is flat.
Short requests pass through the dispatcher, which release 0.1.0 bypassed on one machine; its two wake-ups cause
their loss.

### Other workloads

Each statement runs alone on generated data, on 8 nodes and 8 cores of a machine whose other cores are busy. The
answers were compared with DuckDB's. These queries are not in this repository, and these are not official results.

| Queries | Speedup: geometric mean | Total time | Slowest |
|---|---|---|---|
| ClickBench, 15 million rows | 2.1x to 2.5x | 2.3x to 2.5x | 0.5x to 0.8x: `count(*)`, `min` and `max`, which take 1 to 4 ms |
| db-benchmark's groupings and joins, 10 million rows | 1.5x to 1.6x | 1.3x to 1.4x | 0.5x to 1.3x: a small grouping, whose commit waits for the disk |
| 30 reports of a card issuer, 10 million rows, before any tuning for them | 2.5x | 2.3x | 0.17x; 0.36x after tuning |

The targets are 2x and 1.5x; the first two rows are of three runs. ClickBench's keys follow Zipf's law here, which lets a
`LIMIT` prune groups. db-benchmark stores each result in a temporary table, which pg_mpp compresses and flushes. With
1,000 partitions and 50 million rows, reports are 4 to 7 times slower than on an unpartitioned table, and writes that touch
many partitions 6 to 50 times: each partition has its own plan, segments and round trips.

## Cost of the corrections in 0.2.1

8 data nodes with mirrors, the coordinator and the clients share 32 cores. The warehouse has 20 million shipments.
Transfers and lookups are prepared statements of `pgbench`, for 6 s on a million rows. Three alternating runs of
each release; 64 machines were not measured again.

| Measure | 0.2.0 | 0.2.1 |
|---|---|---|
| Reports per hour, `main-job --duration 15` | 2.83, 3.23 and 3.25 million | 3.11, 3.13 and 3.15 million |
| Median commit beside those reports | 9.0, 7.0 and 7.4 ms | 11.2, 11.7 and 11.4 ms |
| Two-row transfers a second, 32 clients | 4,664; 5,523; 5,584 | 3,581; 4,003; 3,924 |
| The same, one client | 356; 440; 450 | 297; 296; 317 |
| Lookups by key a second | 36,100; 43,600; 44,000 | 40,300; 42,700; 43,500 |
| `load` | 10.8, 9.1 and 9.2 s | 10.4, 9.0 and 9.0 s |

Transfers lose about 30%, since half of the data nodes flush the position of each commit before it is acknowledged.
The ranges of the reports and of the lookups overlap.

The statements of `main-job` and `modifications` still run on the data nodes. The following ones run in
PostgreSQL's executor on the coordinator, since the nodes cannot give PostgreSQL's result. Their times are of three
alternating runs on 3 nodes of a busy machine, so only the factors count.

| Statement | 0.2.0 | 0.2.1 |
|---|---|---|
| `UPDATE` of 20,000 rows that returns the whole row | 26 to 41 ms | 93 to 100 ms |
| Upsert of 2,000 rows with a volatile function in `RETURNING` | 7 to 8 ms | 680 to 1,210 ms |
| Upsert from an ordered source that changes a second key of 5,000 rows | 6 to 13 ms | 840 to 1,410 ms |

These also run there, and were not measured:

- a join with a volatile function in `FROM`, or with a `FOR UPDATE` subquery;
- `count(*) FILTER` with a filter that only the coordinator evaluates;
- calls that depend on a locale or an extension's setting which the nodes do not share;
- an upsert with set-returning functions in `VALUES`, and cascades at REPEATABLE READ;
- loads and writes with a volatile domain check, or with a stable user function in a CHECK constraint or `COPY ... WHERE`.

A correlated subquery in that executor sorts its matching rows, and so does a query in a stable function whose result
depends on their order, so that equal calls give equal results. These costs are of three runs on 3 nodes of a busy machine,
without and with the correction:

| Statement | Without | With |
|---|---|---|
| `RETURN QUERY` of 300,000 rows in a stable function | 189 ms | 485 ms |
| `array_agg` of 3 million rows there | 677 ms | 1,237 ms |
| `any_value` of 3 million distinct texts there | 37 ms | 990 ms |
| `UPDATE` that changes the key of 2 million rows, and searches for exchanged keys | 220 to 250 ms | 670 to 900 ms |
| `UPDATE` of a million rows of a table with a key and a `BEFORE UPDATE` row trigger; with random keys | 3.4 s; 3.7 s | 7.4 s; 9.4 s |

An `UPDATE` or `MERGE` that assigns a key reads its rows twice if it runs on the coordinator. The
second copy of the records raises a node's WAL for a one-row `UPDATE` from 1.8 to 3.5 kB, and the row ids of merged files
take 0.9 to 2.4 bytes a row. Each message to the standby takes a round trip to the coordinator.

A `LIMIT` above a sorted `LATERAL` subquery now waits for the whole join: 6.9 s instead of 0.01 s for 2 billion pairs, in one run.
