# The main job on 64 machines with shards

## Problem

Release 0.1.0 ran 93,500 reports an hour on 64 one-core machines with mirrors and the writes. DuckDB 2.0.1
ran a median of 46,300 on each of them with 1/64 of the rows (30,800 to 66,300), so the goal of 4.5 times
DuckDB allows a node 17 ms per report. It took 38 ms.

## Where a node's time goes

Each report alone, with 80 saturating sessions and no writes, on the first build with shards and balanced
reads. "Wall" is the inverse of the rate. The shares are means over the nodes, from `/proc/stat`.

| Report | Weight | Wall (ms) | User | Kernel | Stolen | Idle |
|---|---|---|---|---|---|---|
| `claim_exposure` | 3% | 315 | 41% | 29% | 15% | 14% |
| `trial_balance` | 3% | 85 | 75% | 5% | 1% | 18% |
| `active_customers` | 6% | 67 | 33% | 26% | 8% | 33% |
| `claims_by_carrier` | 6% | 59 | 35% | 31% | 9% | 24% |
| `full_star` | 8% | 47 | 47% | 22% | 9% | 20% |
| `top_customers` | 10% | 39 | 44% | 23% | 8% | 23% |
| `brand_history` | 6% | 33 | 58% | 13% | 4% | 24% |
| The other five | 58% | 3 to 11 | 47% to 65% | 8% to 16% | 1% | 24% to 34% |
| The mix | | 29 to 31 | 51% | 22% | 10% | 16% |

Stolen time had been blamed on other guests. It is 1% without exchanges and grows with the traffic, so it
is mostly the host's work for the node's own packets. The network thus takes about 30% of a node. A profile
of one node agrees: executor 61%, tunnel 13%, network thread 3%, idle 18%.

This bounds the rate. The five reports with exchanges are a third of the traffic and two thirds of the time.
With a free network and no idle time, the 15 ms of user time alone would have allowed 240,000 an hour, and
with this network and no idle time 145,000. Both halves had to shrink; [bytes-between-nodes.md](bytes-between-nodes.md)
and the entries on execution record those changes.

## Scheduling and packets

Each setting was switched for 20 s on the running cluster, with 100 to 130 sessions and no writes. Slots with
equal settings differ by about 3%.

| Change | Reports per hour | Without it | Decision |
|---|---|---|---|
| Time slices of 16 ms instead of 4 | 130,300; 131,400; 133,400 | 126,900; 124,900; 128,000 | Kept. A switch between queries evicts their hash tables from the processor's cache |
| 50 ms | 129,600 | 133,400 at 16 ms | No gain |
| A busy executor holds small frames for up to 60, 150 or 300 ms | 124,200; 122,100; 112,000 | 116,400 to 126,600; 114,100 | Kept for the coordinator, whose CPU fell from 145% to 109% of a core at 300 ms |
| 60 or 100 admitted queries instead of 30 | 114,100; 113,900 | 110,900; 113,400 | No gain |
| Fewer receivers for a consolidated slice: streams 4 times as costly; also down to 4 nodes; 16 times, down to 2 | 110,500; 107,300; 99,000 | 110,700 to 114,100 | Lost: the receivers become the slowest nodes |

**Wrong guess:** that holding frames would halve the packets between data nodes. They fell only from 26 to 23
per report and node. Half of them are acknowledgements, and the others already average 30 kB, because three
large repartitions dominate. At this size bytes matter, not packets.

Later, with the faster executor and at 131,000 to 141,000 an hour, at least 16 or 26 receivers instead of 8 gave
135,800 to 139,800, and three times the admitted memory with 64 queries gave 132,200 and 134,700. Without packet
sharing the rate was 139,500, and without cached broadcasts 131,300. None of these differs beyond the noise.

## Idle time

Over a minute under the writes, every node was 14% to 20% idle, and admitting more queries did not fill the gaps.
**Wrong guess:** that the nodes wait together. A trace of each node's queue of runnable queries, twice a second,
showed otherwise: at any moment about ten nodes held nearly all admitted queries, and the others had one or two.
The long queues moved to other nodes every few seconds. The balancer equalized the mean load, so nothing drained a
queue once it had formed, and each queue did a random walk. More admitted queries only made the walks longer.

The balancer now multiplies a node's load by `1 + gain * (its queue length - the mean length)`, five times a second.
Each setting ran for three or four slots of 10 s, in turn with the others of its group, without writes:

| Gain | Admitted queries | Reports per hour | Idle |
|---|---|---|---|
| 0 | 30 | 156,700 | 16% |
| 0.03 | 30 | 166,600 | 11% |
| Second group: 0.03 | 30 | 172,700 | 9% |
| 0.06 | 30 | 180,300 | 8% |
| 0.015 | 60 | 188,600 | 6% |
| 0.03 | 60 | 191,300 | 5% |

On other machines, with 58 admitted queries, weighting the choice of a consolidated slice's receivers by the same
factor gave 180,500 against 170,700 (6% idle against 9%). With 85 queries and a smaller weight for measured idle time
it gave 190,400; that weight with a gain of 0.05 and 58 queries gave 176,800. The default is now 90 queries.

With the writes, 60 queries gave 181,500, and 100 queries with sends delayed for up to 400 ms gave 176,100. Tripling
the admitted memory changed nothing. With think time, the gain had no effect on the p99 (0.45 against 0.47 s).

Two TCP settings did not help: Reno instead of BBR gave 161,500 against 156,700, and 178,800 against 181,500 together
with suppressed quick acknowledgements, which by themselves saved one packet in 18 and no time.

## Result

| Build, with the writes | Reports per hour |
|---|---|
| Release 0.1.0 | 93,500 |
| Cached broadcasts | 114,700, while a machine was lost |
| Further executor changes | 119,300 |
| Rows in key order; a restart keeps its admission grant | 129,900 |
| The final build, on a new load | 120,900; 113,200; 120,700 |

The versions did not alternate, five machines were replaced in between, and single machines stalled during the last
runs, so these steps are not each change's gain. The executor's changes saved less here than on one machine: user
time per report is still 14 ms. With this network's 8 ms and no idle time, the limit is 165,000 an hour, or 3.6x.
Reaching 4.5x needs about half the bytes and a fifth less user time.

A cache miss of a broadcast first sent its query through the admission queue again, which doubled the p99 of
`full_star` to 24 s. It is now 14 s, like that of the other reports.

With queue feedback, relays and 90 admitted queries, other machines ran 170,300, 184,900 and 175,700, and DuckDB a
median of 52,600 on each. A report then takes a node 20.4 ms: 11.9 in programs, 4.7 in the kernel, 2.6 stolen and
1.2 idle, for 310 kB and 16 packets. The goal allows 15.2 ms. One node alone, which exchanges nothing, needs 8.7 ms,
so kernel and stolen time would have to fall by a quarter even if exchanges took no time in programs. The rows of the
five exchanges are bit-packed, at 2.5 to 6 bytes each. What remains is to send fewer rows: a threshold algorithm for
`top_customers`, or claims that are stored with their shipments.

## 256 machines

One run, with 5.2 billion shipments and 1,000 sessions, gave 38,600 reports an hour; the totals reconciled. One
sampled node was 33% in programs, 31% in the kernel, 12% stolen and 23% idle, and sent 134 packets per report
instead of 21. Packets are therefore the limit at this size, although they are not at 64 nodes. A two-hop grid,
which [slice-consolidation.md](slice-consolidation.md) rejected for 64 nodes, would send to 30 peers instead of 255
and is the next thing to try. The failure detector also avoided about 30 nodes a minute, each of which can repeat
running queries. The queue was 100 s long, which is more than the 80 s of warm-up, so the mix of the measured
reports was not steady.

Loading the shipments took 319 s. Two machines then lost many of their links for minutes, and `COPY ... ON_NODES`,
which needs every node, failed until they recovered.

A later run on 252 machines had queue feedback and relays. Without writes, 200 sessions ran 89,600 reports an hour:
17.2 ms in programs, 12.3 in the kernel, 5.1 stolen and 14% idle, for 533 kB and 37 packets. The coordinator used
84 ms per report. A machine was then lost, and with the writes and 1,000 sessions two runs gave 46,100 and 46,500. One
sampled node sent about 2.6 MB per report in the second. The cause of those bytes was not found. Candidates are remote
filters that queries of different snapshots replace in turn, and plans that broadcast the replicated tables because one
leader lacks their shard. Two of three loads failed: one on a lost machine, and one on a dead connection to its
replacement, which peers now verify when a node comes up.

## An overload that restarted every query

With 32 `claim_exposure` reports at once, no report finished for 12 s, and the next ones took 42 s. Single nodes
answered probes late because of the incoming rows, and were taken to have a slow link. Each verdict moved all
running queries, which discarded their work and added to the load. A query now waits for a merely slow node
for twice its age beyond one second. The same load then ran steadily at 11,200 to 11,500 an hour.

## Nice values and automatic groups

Beside a slow regular expression, the reports' p99 was 4.3 s although its evaluator had the nice value 10.
PostgreSQL gives each process its own session, and Linux by default schedules sessions as groups of equal
weight. The evaluator now lowers its group's value too. For the same reason, three busy loops in one shell
take only half of a core from a node; the test of a slow machine starts each in its own session.

## Scans after the segment cache

`brand_history` rose from 18 to 26 ms on one node when segments moved from mapped files into the cache. The
kernels prefetched past the end of a chunk, where the next row group no longer was. Prefetching the next
chunk by its address restored the time. One core reads 24 GB/s from small pages and 27 to 30 from huge ones.
