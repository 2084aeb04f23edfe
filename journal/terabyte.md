# The main job on many machines, with copies and views

## Questions

On one machine a repartition crosses no network, and all nodes share 125 GB of memory and 32 cores. Runs there left two
questions open.

1. Copies gain nothing on one machine. Do they gain on 64 one-core machines, where a third of a node's time is network
   work, and do builds and maintenance work at that node count? This needs the brief's 64 machines.
2. What rate and p99 do 6.5 billion shipments reach on 64 machines of 2 cores, also while machines fail? With mirrors and
   copies they take about 1 TB of disk, which one machine does not have.

[Performance](../docs/performance.md#1-tb-on-64-machines) has the results. Each cluster was used once, so the levels did not alternate.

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
