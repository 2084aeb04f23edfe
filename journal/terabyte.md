# The main job on many machines, with copies and views

## Questions

On one machine a repartition crosses no network, and all nodes share 125 GB of memory and 32 cores. Runs there left two
questions open.

1. Copies gain nothing on one machine. Do they gain on 64 one-core machines, where a third of a node's time is network
   work, and do builds and maintenance work at that node count? This needs the brief's 64 machines.
2. What rate and p99 do 6.5 billion shipments reach on 64 machines of 2 cores, also while machines fail? With mirrors and
   copies they take about 1 TB of disk, which one machine does not have.

The results are [below](#the-figures-of-release-030). Each cluster was used once, so the levels did not alternate.

## 64 one-core machines

Copies gained 16%, against 13% on one machine. The guess that they would gain much more across a real network was wrong.
With views, the nodes were 15% to 57% idle in a sample of ten, while the host took up to 41% of single nodes' time. Every report
needs a replica of every shard, so the slowest pair of machines probably sets the rate: equal runs gave 532,000 and 345,000.

Each report alone from 100 sessions, with the writes, for 4 s. The figure is the inverse of the rate:

| Report | ms | Report | ms |
|---|---|---|---|
| `customer_statement` | 1.9 | `facility_trend` | 4.8 |
| `carrier_scorecard` | 2.5 | `trial_balance` | 9.8 |
| `lane_margin` | 2.7 | `active_customers` | 12.0 |
| `monthly_revenue` | 2.9 | `full_star` | 12.5 |
| `brand_history` | 4.1 | `top_customers` | 20.6 |
| `claims_by_carrier` | 4.3 | `claim_exposure` | 69.0 |

The [cost model](../docs/sizing.md#cost-of-a-report) takes its constants from this table alone, but was written after the run at 1 TB.

**Copies grow when they are sorted.** Two copies took 52 GB after their build, and 68 GB after `VACUUM`. Runs on one machine had
suggested 112% of the tables' bytes; here it was 137%. At 1 TB, the copies took 136% before the larger one was sorted.

## 1 TB

Executor time per report and node, from `mpp.query_history` during the first run with views:

| Report | ms | Share of the mix's 14 ms |
|---|---|---|
| `top_customers` | 51 | 35% |
| `claim_exposure` | 159 | 33% |
| `active_customers` | 35 | 15% |
| `full_star` | 11 | 6% |
| `customer_statement`, on the table | 7 | 6% |
| The seven others | 1 to 3 | 5% |

Two cores allow 8 ms per report at the target, so the executor alone limits the rate to 500,000 an hour. The measured 292,000 is 25 ms
per node. The rest is the kernel, the tunnel, stolen time, writes and maintenance. The coordinator lost 37% of its time to the host.

What the run showed besides:

- **`ANALYZE` of a new view read all its rows on the coordinator.** The nodes' row count omits the transaction's own rows, so the
  sample fraction was 1. That was about 8 of the 8.8 minutes of `margin_quarters`. It now adds the transaction's count. The fix was not timed at this size.
- **`VACUUM` returns before the followers have adopted the merges.** For six more minutes a backlog remained, and on one sampled node the
  adoption and transfer threads took 43% of the processor beside saturating reports, where an eighth is intended. Their top function is the search for row ids,
  `IntegerStream::find_lower_bound`. The first two runs with views fell into that time. Since 0.3.1, [`VACUUM` waits](bugs/vacuum_returns_before_adoption.md).
  A later reading found no error in `ParallelRunner`: the eighth is a minimum for its helpers, which is none on two cores, and it does not limit the calling
  thread. `mpp-adopt` has the priority of the two executors, and so gets a third; a helper that started on an idle core stays for one shard's poll. A lower
  priority would lengthen the backlog by the same factor, and was not tried.
- **Slow machines were evicted during the load.** 47 replicas moved between the load and the views' build, away from nodes that the coordinator
  judged slow. Whether the hosts or the load itself had slowed them was not determined.
- **Admission by cost needs minutes to settle with 1,000 sessions.** A warmup of 30 s was too short.
- `facility_trend` and `claims_by_carrier` take 1 to 2 ms, yet waited as long as `full_star`, so their estimated cost is probably too high.

## The run with faults

The p99 began to rise at minute 15, three minutes before the coordinator's loss, and the rate collapsed after it. Twelve minutes after the promotion:

- All twelve derived tables were valid, but their bases were 0.6 to 12 minutes old. The ages suggest that the one builder advanced them in turn, at about a
  minute each.
- Reports from small views took 9 to 22 ms per node instead of 1, and `full_star` had fallen back to the tables, at 95 ms instead of 11.
- The largest sampled backlog was 31.7 million rows. A bulk correction of the busiest carrier's month would have about that size; this was not confirmed.

The probable loop: a large backlog makes every report scan it, the saturated nodes slow the advances, and those take over 2 s and so queue
behind one builder. Nothing was changed or tested against it. Candidates are holding back reports while a backlog is large, one change
scan for all views of a table, and several builders.

Not run: the copies alone and a share of reports without views at 1 TB, and 256 machines.

## The figures of release 0.3.0

6.5 billion shipments on 64 data nodes with 2 cores and 8 GiB, a coordinator with 8 cores, and 1,000 analysts without think time.
**The target of 900,000 reports an hour is missed by 3x.**

| | Reports an hour | Commit p99 (s) | Stored, per replica | Build |
|---|---|---|---|---|
| Base tables; 45 s after 30 s | 60,800 | 0.44 | 254 GB | 8.2 min, and 5.6 of `VACUUM` |
| Two copies and ten views, beside the compaction of their build; 40 s after 20 s | 177,000; 211,000 | 0.42; 0.29 | Copies 120 GB, views 11 GB | Copies 1.5 min, views 10.3, and over 10 of compaction |
| The same after it; 45 s after 30 s | 292,000 | 0.52 | | |

These rates overstate what can be sustained. Reports waited for up to 160 s on base tables and 60 s with views, and cheap ones overtake
expensive ones, so the mix was not yet steady. On base tables, the last 15 s had 40,600 an hour.

The copies are `shipments_by_customer_day` and `claims_by_shipment`. A [third one](sorted-copies.md) was built and dropped before these
runs: it took 222 GB, which nearly filled the disks, and exceeded the benchmark's limit for derived data, 120% of the tables.

## Its run with faults

One run of 30 minutes on that cluster, with reports arriving in bursts at 70% of 292,000 an hour. **The run is void, and misses every
target for the p99:** 1 s from views, 5 s otherwise, and twice that during a data node's fault. Only 27 of the 30 bulk corrections committed.
The totals reconciled to the cent throughout, and all 100 compared reports equalled the base tables.

| Minutes | Event | Reports an hour | Report p99 of a minute (s) | Commit p99 (s) | Failed reports |
|---|---|---|---|---|---|
| 0 to 4, 5 to 9 | None | 176,000 to 232,000 | 1.5 to 6.7 | 0.5 to 0.7 | 0 |
| 4 to 5 | A data machine is paused for 20 s | 193,000 | 4.8 | 2.9 | 0 |
| 9 to 13 | One is destroyed, and its shards are copied | 177,000 to 224,000 | 18 to 29 | 0.4 to 2.2 | 0 |
| 13 to 18 | None | 152,000 to 226,000 | From 2.0 up to 43 | 0.3 to 0.8 | 0 |
| 18 to 20 | The coordinator is destroyed, and the standby promoted 11 s later | 118,000; 170,000 | 57; 67 | 0.5; 17 | 1,000, one in each session |
| 20 to 30 | None | 44,000 to 127,000 | From 90 up to 476 | 0.6 to 3.9 | 0 |

**The cluster did not recover from the overload** while reports kept arriving. The backlog of a copy or view had reached 32 million rows, and
at the end the views' bases were up to 12 minutes old, so that reports from small views cost about 15 times as much. The reports that still waited
after 30 minutes were cancelled. Release 0.3.1 [recovers from it on three cores](bugs/backlog_sustains_overload.md), and has not run at this size.
