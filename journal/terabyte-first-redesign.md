# Where the time goes at 1 TB: group-join, change log and pulled loads

**Question.** The group-join, the change log, the isolation of small reports and the new loads each gained on one machine. What limits their sum at 1 TB on 64 machines?

Commit `c63125a9`, which still had the [ids in blocks](commit-register.md#ids-in-blocks), with default settings, on a cluster of the same shape as [the run of 0.3.1](terabyte-0.3.1.md): 64 mirrored data machines of 2 cores and 8 GiB, and a coordinator,
a standby and a client of 8 cores each. Each phase ran once. The machines were others than then, and their speeds differ by up to 2x, so no change's gain is known by itself at this size.

**With views the rate is 4.3 times that of 0.3.1, but the cluster does not hold 70% of it beside 200 corrections a second and faults.** Base tables gained nothing.

| Phase | Time | 0.3.1 | Limit | Half; 90%; all finished, or p50; p99 | Executor | Other computing | Sending | Stolen | Disk wait | Idle |
|---|---|---|---|---|---|---|---|---|---|---|
| Load of all tables | 272 s | 723 s, at the second attempt | 105 s | 255; 259; 261 s | 31 | 37 | 17 | 8 | 0 | 7 |
| `VACUUM` | 112 s | 489 s | 26 s | 70; 88; 104 s | 0 | 35 | 15 | 4 | 2 | 44 |
| Copies, 106 s, and a **failed view** | 178 s | 386 s with the views | Not counted | 169; 171; 172 s | 20 | 25 | 18 | 6 | 1 | 31 |
| `VACUUM` | 174 s | 790 s with the views | 28 s | 111; 130; 166 s | 0 | 30 | 10 | 3 | 2 | 55 |
| Views, one after the other | 160 s | | Not counted | 144; 149; 156 s | 34 | 14 | 6 | 2 | 0 | 43 |
| `VACUUM` | 33 s | | Not counted | 30; 32; 33 s | 0 | 11 | 6 | 1 | 1 | 81 |
| **Copies and views, 1,000 analysts; 150 s after 60 s** | **2.7 ms: 1,344,000 an hour** | 11.5 ms | 0.33 ms | 0.05; 18 s | 57 | 8 | 6 | 1 | 1 | 27 |
| 2,000 dashboards a second alone; 40 s | Held | 628 a second | Not counted | 19; 241 ms | 5 | 4 | 4 | 1 | 0 | 86 |
| Base tables, 300 analysts; 90 s after 50 s | 74 ms: 49,000 an hour | 73 ms | 4.7 ms | 20; 61 s | 54 | 12 | 12 | 4 | 0 | 17 |

Shares are means over the data machines, in percent, as `python -m bench.usage table` prints them. Those of the reports include about 20 s of connecting and checking.
A machine has finished when it has used 95% of the phase's CPU time. The limits of the load and of the reports are those counted for 0.3.1; the cached sums now skip some of the bytes that they count.
A `VACUUM`'s limit is its merges' own CPU time, spread over all cores.

## Why the last ones were last

- **The load has no tail any more.** Its nodes are busy, so only less work per row makes it faster.
- **`VACUUM` has one:** the busiest node was 10% idle, and the least busy 60% to 73%. Why the merges are uneven was not measured.
- **The first view failed without an injected fault.** During the build of `ledger_days`, one of its nodes sent about 70 MB/s, and its link to another was silent for `mpp.peer_timeout`.
  The second attempt took 61 s, where most other views took 2 to 15 s. It has 2.8 million groups.
- **Reports with views leave the nodes a quarter idle.** On one node, moving the group-join's states (`scatter_states`, `transfer_states`) took 11% of the cores, and `malloc` and `free` 6%.
  The coordinator was 28% idle in a sample of 3 s, but its sessions also waited for a core. `top_customers` and `claim_exposure` had medians of 14 and 15 s, and all other reports under 0.3 s.
- **Small reports had a p99 of 0.14 to 0.19 s in three intervals of 30 s, and 3.1 s in the other two.** Only `lane_margin` and `claims_by_carrier` were slow.
  That time equals the limit of the wait for another session's aggregation of pending rows, which is the likely cause.
- **Dashboards are bound by the coordinator's sessions,** which took 46% of its cores, or about 2 ms for each.
- **On base tables the nodes read 134 MB/s of segments that their caches lack,** but the executor is still the limit.

## Faults at 70% of that rate: void

[Performance](../docs/performance.md#faults-at-1-tb) has the table. The run had no pinned snapshot.

- **200 Zipf corrections a second fell behind before any fault.** The cluster committed 160 to 240 transactions a second, and their p99 rose from 12 to 20 s. A `COMMIT` alone had a median of 79 ms over the run, and a hot row is locked that long.
- Dashboards had a p99 of 0.16 to 0.8 s until the first fault.
- **A paused machine stalled all classes of reports for about 10 s,** and 75 s later their p99 was still 22 s.
- **After a machine was destroyed the rate fell to about a third of the arrivals, and did not return.** The largest backlog of a copy or view grew from 2.5 to 32 million rows.
  When the writes stopped, the backlog was advanced completely.
- No total was wrong, and no acknowledged commit was lost.

The data machines' samples of this run were not collected, so what they did after the loss is unknown. That is the next question.
