# Where the time goes at 1 TB: release 0.3.1

Commit `1ff09fbd` with default settings: 6.5 billion shipments on 64 mirrored data nodes of 2 cores and 8 GiB. The coordinator, its standby and the
client had 8 cores each. All were virtual machines on shared hosts, whose network is tunneled through their own cores, and whose speeds differ by 2x.
One cluster ran each phase once, for 76 minutes in all. This is the starting point of 0.4.0.

**No phase is within six times its limit.** Reports are bound by the executor. The 40 minutes before the first fast report are half idle.

| Phase | Time | Limit | Half; 90%; all machines finished, or p50; p99 | Executor | Other computing | Sending | Stolen | Disk wait | Idle |
|---|---|---|---|---|---|---|---|---|---|
| First load | **Failed after 129 s** | | | | | | | | |
| Load of `shipments`, until 90% had finished | 656 s in all | 105 s | 271; 344; 594 s | 25 | 28, of which the generator 17 | 14 | 11 | 0 | 19 |
| Its tail, including the commit | 312 s of those | | | 1 | 1 | 2 | 6 | 0 | 87 |
| `VACUUM` | 489 s | 61 s | 485; 486; 488 s | 0 | Merges 13, adoption 15 | 9 | 7 | 2 | 51 |
| Build of two copies and ten views | 386 s | Not counted | Not measured | 12 | Encoding and merges 10, adoption 19 | 9 | 6 | 0 | 37 |
| `VACUUM` | 790 s | 55 s | 785; 786; 788 s | 0 | Merges 7, **adoption 32** | 4 | 4 | 1 | 48 |
| Base tables, 300 analysts; 90 s after 50 s | 73 ms: 49,000 an hour | 4.7 ms | 11.8; 97 s | 58 | 5 | 12 | 9 | 0 | 11 |
| **Copies and views, 1,000 analysts; 180 s after 70 s** | **11.5 ms: 313,000 an hour** | 0.33 ms | 1.4; 54 s | 62 | 6 | 8 | 5 | 0 | 15 |
| Only the seven reports from small views; 30 s | 1.6 ms: 628 a second | Not counted | 0.44; 1.4 s | 28 | 2 | 9 | 5 | 0 | 53 |

Shares are means over the data nodes, in percent; the rest is mostly kernel threads. A report's time is the inverse of the rate. Adoption is the
threads `mpp-adopt` and `mpp-transfer`. Sending includes the tunnel. A machine has finished the load when its generator has. What idle nodes waited for was measured only where stated below.

**The limits.** The nodes summed memory at 19 to 52 GB/s each, and 2,330 GB/s together. A report names about 11 GB of packed columns on base tables, and 0.76 GB
with views; exchanges are not counted. The load needs 60 s for the generator's 7,640 core-seconds, and 45 s to send two replicas at the rate that
[the run at 197 GB](where-the-time-goes.md) measured. A `VACUUM`'s limit is its merges' own CPU time, spread over all cores. Rows that are sorted when they are written would need none.

## Why the last ones were last

- **The first load failed without an injected fault.** The coordinator judged one node "cut off from another one", and moved its leaderships. A link that is silent for 2 s reproduces that.
- **The second load waited for one slow machine,** which lost 47% of its time to its host; the next two lost a third. No node can take over another's input.
  The last 62 s followed the last generator, for an unknown reason.
- **The controller moves data without a lasting fault.** In the first 58 minutes it copied 243 shards (112 GB), removed 82 replicas as slow, and moved 433 leaderships.
  Four transactions failed with "the leader has changed". In the second `VACUUM`, the adoption threads took 4.6 times the CPU time of the merges themselves.
- **The heavy reports' p99 is queueing behind the executor.** Their medians were 17 to 38 s. `claims_by_carrier` and `facility_trend` cost under 80 core-ms, but had medians of 14 to 15 s, because admission queues them with the heavy ones.
- **Small reports are bound by the coordinator,** which sent 340 kB for each, or 214 MB/s, while the nodes were half idle. Commits then had a p99 of 1.1 s. One such report alone takes 42 ms.
- **The nodes read 38 to 45 MB/s from their disks** during reports. Which reads those are was not determined.

## Commits

| Two-row transactions | First coordinator: 16% to 58% stolen, with a standby | Promoted standby: up to 25% stolen, without one |
|---|---|---|
| Median round trip to a node | 27 ms | 5 ms |
| One client: the transaction; its `COMMIT` | 193; 142 ms | 66; 42 ms |
| 128 clients, uniform keys, no reports | 194 a second | 509 a second |
| 200 a second with Zipf keys, beside saturating reports | Void: 28% commit | Held; p99 1.45 s |

The left column mostly shows a slow host. It also shows that the cluster keeps a slow coordinator, although its standby was 98% idle.

## Faults at 70% of the capacity

219,000 reports an hour arrived in bursts for 630 s, with the default writes. Bulk corrections left up to 32 million pending rows.
**The overload now ends by itself.** All 7,321 writes committed, some after a retry. The totals reconciled to the cent in 13 snapshots, and 25 reports equalled
the base tables. No report was replayed on DuckDB.

| From (s) | Event | Report p99 of 30 s | Commit p99 of 30 s | Failed reports |
|---|---|---|---|---|
| 0 | None | 1.2 to 2.5 s | 0.6 to 0.8 s | 0 |
| 90 | A data machine is paused for 20 s | 3.8 to 5.2 s | 5.2 s | 0 |
| 180 | One is destroyed, and its shards are copied | Up to 36 s; above 10 s for 3 minutes | 5.2 s | 0 |
| 390 | The coordinator is destroyed | 3.6 s without the failed ones | 12.8 s | 1,000, one in each session |
| 420 | None | 2.9 to 11.3 s | 0.3 to 0.7 s | 0 |

## To repeat it

The commands were `bench load --node-generator`, `VACUUM`, `bench derive`, `VACUUM` and `bench main-job`. A node needs 14 GB of disk. Record each machine's
stolen time. If the coordinator's exceeds 20%, replace that machine before the load.
