# Where the time goes

The main job at full size, on commit `253895ef` in the default configuration: 1.3 billion shipments (197 GB of CSV, 49.6 GB
per replica), 300 analysts without think time, and the default writes. 64 data nodes with mirrors had one core and 4 GiB each.
The coordinator and the client had 4 cores each, and there was no standby. All were virtual machines on shared AMD EPYC hosts,
whose network is tunneled through their own cores. Speeds differ between machines and runs by up to 2x. One cluster ran the
phases once, in the order of the table.

**No phase with a counted limit is within twice that limit.** The load takes 3.6 times as long, a report on compacted base tables 4 to 5 times,
and one with views over 20 times, even if the bytes that today's plans exchange count as necessary. The machines mostly compute and send. They almost never wait for a disk.

## The table

The time of a report is the inverse of the rate. The shares are means over the data nodes, in percent of the core.

| Phase | Time | [Limit](#the-limits) | Half; 90%; all machines finished, or p50; p99 of reports | Executor | Other computing | Sending | Stolen | Disk wait | Idle | Rest |
|---|---|---|---|---|---|---|---|---|---|---|
| Load of `shipments`, until 90% had finished | 133 s in all | 37 s | 93; 115; 131 s | 22 | 30, of which the generator 18 | 17 | 11 | 0 | 15 | 5 |
| Its tail, including the commit | 18 s of those | | | 2 | 3 | 4 | 2 | 0 | 85 | 3 |
| Base tables directly after the load; 45 s after 15 s | 36 ms: 99,000 an hour | 4.5 ms | 11.9; 22.6 s | 32 | 14 | 19 | 8 | 0 | 21 | 6 |
| `VACUUM` | 25 s | Not counted | Not measured | 0 | 47 | 17 | 7 | 2 | 23 | 5 |
| Base tables; 60 s after 25 s | 19 ms: 189,000 an hour | 4.5 ms | 3.3; 20.7 s | 54 | 2 | 18 | 9 | 0 | 10 | 7 |
| The same again | 20 ms: 179,000 an hour | 4.5 ms | 1.8; 25.5 s | 55 | 2 | 19 | 10 | 0 | 8 | 6 |
| Build of two copies | 25 s | Not counted | Not measured | 11 | 17 | 19 | 9 | 0 | 36 | 8 |
| Build of ten views | 77 s | Not counted | Not measured | 14 | 29 | 11 | 5 | 0 | 36 | 5 |
| Copies and views; 45 s after 15 s | 4.3 ms: 831,000 an hour | 0.2 ms | 0.84; 4.4 s | 55 | 3 | 14 | 5 | 0 | 18 | 5 |
| `VACUUM` | 66 s | Not counted | Not measured | 0 | 55 | 14 | 6 | 1 | 18 | 7 |
| **Copies and views; 120 s after 30 s** | **4.6 ms: 777,000 an hour** | 0.2 ms | 0.91; 4.4 s | 55 | 4 | 13 | 5 | 0 | 16 | 7 |
| **Base tables, after dropping those; 120 s after 60 s** | **23 ms: 156,000 an hour** | 4.5 ms | 1.8; 30.8 s | 55 | 3 | 18 | 9 | 0 | 8 | 7 |

The whole load took 153 s; the other 20 s were the dimensions, `claims` and `ANALYZE`. The copies took 23.2 GB per replica, and the views 2.9 GB.

| Writes in the two long runs, p50; p99 in ms | Batch load | Correction | `COMMIT` alone |
|---|---|---|---|
| Base tables | 109; 213 | 61; 138 | 42; 117 |
| Copies and views | 131; 463 | 80; 275 | 47; 159 |

The commands were `bench load --node-generator`, `bench derive` and `bench main-job` with a new seed for each run. Each machine sampled
`/proc` once a second, and its threads' CPU time every 2 s. A machine has finished the load when its generator has exited.

- **Other computing** is the other threads of the server, which encode, merge and adopt segments, and the generator.
- **Sending** includes receiving. It is the engine's network threads (2 to 5 points), the tunnel, and a service process of the virtual
  machine whose time follows the traffic.
- **Stolen** is time that the host took. It is 2% in the load's tail, so most of it comes with the nodes' own activity.
- **Disk wait** is `iowait`. The disks were busy for at most 4% of a phase, on average.
- **Rest** is mostly kernel threads.

## The limits

Each probe ran on all data nodes at about the same time.

| Probe | Lowest; median; highest | All 64 |
|---|---|---|
| Summing 512 MiB of memory, best of six | 8.6; 26; 36 GB/s | 1,640 GB/s |
| TCP for 4 s in a ring, in which each node sends and receives | 43; 82; 170 MB/s | 5.6 GB/s |
| Writing 256 MiB past the page cache, with `fsync` | 0.8; 3.1; 4.9 GB/s | 190 GB/s |
| CPU time of the generator for 1/64 of the shipments | 13; 19; 28 s | 19 s if balanced |

The network's work runs on the same core as everything else, so the limits add it to the computing. The ring left the cores 20% idle, so
that term may be a fifth too high. The limits leave out parsing, encoding, hashing and the writes, and are therefore optimistic.

| Phase | Count | Limit |
|---|---|---|
| Load | 19 s for the generator, and 18 s to send the 49.6 GB of encoded rows to two replicas. The disks need under 1 s | 37 s |
| A report on base tables | 2.2 GB from memory take 1.4 ms, and the measured 17.5 MB of exchanges 3.1 ms | 4.5 ms; 1.4 ms without exchanges |
| A report with copies and views | 0.15 GB from memory take 0.09 ms, and the measured 0.4 MB 0.07 ms | 0.2 ms |

The bytes from memory are an estimate: the bit-packed widths of the columns that each report names, times the rows in its range of dates,
weighted by the mix. `customer_statement` counts only its filter column, and the small views count nothing.

## Why the last ones were last

**The load: slower machines, with equal work.** The nodes' row counts differ by 0.1%. No node was idle while its generator ran. The first
finished after 52 s, and then had only the others' rows to receive. The generator used 24 s of CPU time on the last seven machines, and 16 s
on the first seven (correlation with the finishing time: 0.90). The difference did not last: run alone 17 minutes later, it used 21 and 20 s
on the same machines. No node failed, and no replica moved.

**Reports on base tables: the admission queue.** In the long run, 227 of the 300 sessions waited for admission on average, and about 73 for the
data nodes. Of the slowest 1%, 44 of 55 were `claim_exposure`. The 32 that could be matched with `mpp.query_history` had spent a median of 90% of
their time in the queue. In six samples of `mpp.queries`, `claim_exposure`, `top_customers` and `active_customers` were 87% to 99% of the queue.
These three have the largest memory estimates. The running queries' estimates added up to 2.0 to 2.5 GB per node, while they held 0.32 to 0.43 GB.
No single machine held the others back: each was 6% to 13% idle.

**Reports with views: the large reports, and uneven machines.** Those three and `full_star` were 226 of the slowest 261. The 19 that could be
matched had spent a median of 35% in the queue. On average 76 sessions waited for admission, and 225 for the data nodes. A report from a small view that is
admitted at once takes a median of 0.65 s, for 0.6 ms of CPU time per node. The nodes were 3% to 31% idle. The busiest lost 30% to its host, and the balancer left
it 1.3 shards to read instead of 4.

## What stands in the way

| Phase | Obstacle | Measurement |
|---|---|---|
| Base tables | The executor's CPU time | 10.7 to 12.6 ms per report and node, against 1.4 ms for reading the columns. With a free network and no idle time, it would allow 290,000 to 340,000 reports an hour |
| | Five reports with exchanges | They are 33% of the mix, 60% of the executor's time and 99% of the bytes. `claim_exposure` alone sends 220 MB. Sending and stolen time are 27% of a node |
| | For the p99, probably the memory estimates | They are 5 to 6 times the use. The nodes are only 8% idle, so better estimates would redistribute the waiting, and add little to the rate |
| | The rate does not settle | In the long run it fell from 179,000 in the first 15 s to 122,000 in the last, and `claim_exposure` took 79 ms per node instead of the earlier 62 to 64. The cause was not determined. Cheap reports overtake the others early in a run, and bulk corrections had changed millions of rows by then |
| After the load | Compaction | All 99 GB of both replicas were due for merging at the commit, and 31 GB early in the measurement. The first 15 s had 70,000 reports an hour |
| Copies and views | Four reports whose cost grows with the rows | They are 27% of the mix, and 76% of the executor's 2.3 ms per report and node |
| | Next, the coordinator | Its four cores were only 33% idle, against 63% on base tables. It sent 300 kB per report |
| Load | CPU time per row, and equal shares for unequal machines | The server computes for twice as long as the generator. The nodes were idle for a quarter of the 133 s, because none can take over another's input. Each sent 1.6 GB, about what the limit assumes |

## Answers

After the load, the row count and three sums of `shipments` equalled, to the cent, those that a separate program computed from the generator's
output. In all six runs, every scheduled write committed, no report failed, and the totals reconciled with the log of writes, in 47 snapshots.
Nine reports of the runs with views equalled the same query on the base tables in the same snapshot. No report was replayed on DuckDB, so the
benchmark labels the runs unverified.

## Not measured

- When each machine finished its part of a single report, a build or a `VACUUM`.
- What an idle node waited for during the reports, the builds and `VACUUM`, and where the executor spends its time.
- Runs of over two minutes, faults, a standby, copies without views, and DuckDB on these machines.
- Any other commit. The rates in [Performance](../docs/performance.md#64-machines) are from other machines, and show no gain or loss against these.
