# Cooperative scans

## Problem

With data at four times the memory, the main job was limited by the disk. A scan read its segments in a
fixed order from a shared start, so scans of different speeds or date ranges drifted apart, and each read
the same bytes again.

## Design

A scan now skips the segments that are not in memory and registers them with the node's loader. The
loader reads the segment with the highest sum of its scans' weights, and keeps it pinned for all of them.
A circular sweep would share as much among full scans, but makes a report on one month wait for a whole
sweep; it was not built. Each loader thread has one request of at most 512 kB in flight and no read-ahead,
so that a commit's flush finds a short queue.

## Measurements

The machine had 125 GB of memory, so a preloaded library delayed reads of segment files to 270 MB/s, and a
small `mpp.memory_limit` on the data node stood for its memory. There was thus no page cache, and the
coordinator admitted by a limit of 2 GB. 20 million shipments in 726 MB, two threads, the mix without
writes, single runs on a loaded machine:

| Limit | Sessions | Running queries | MB per report | Reports an hour |
|---|---|---|---|---|
| 110 MB | 1 | 1, so nothing is shared | 21 to 22 | 35,000 to 38,000 |
| 110 MB | 300 | 16 | 14.1 | 58,000 |
| 110 MB | 300 | 40 | 9.5 | 75,000 |
| 110 MB | 300 | 120 | 6.5 | 91,000 |
| 110 MB | 300 | 16, plus the scans that wait for the disk | 9.6 | 88,000 |
| 28 MB | 1 | 1 | 34 | 23,000 |
| 28 MB | 300 | 16, plus the scans that wait for the disk | 10.6 | 75,000 |

Without sharing, the disk would allow 44,000 and 29,000 reports an hour.

The guess that the loader's order mattered most was wrong: with 16 running queries it gains only 1.5
times, because few of them want the same columns and dates. Admission therefore counts the waiting scans,
which the nodes report in their probes. A fixed limit of 120 would slow short reports whenever the data is
in memory.

## Under real memory pressure

The simulated disk had hidden a regression. Two mirrored nodes with 2 threads, 840 MB (a control group) and
250 MB/s each had 180 million shipments, 30 sessions and the writes. These are single runs of 30 to 40 s on a
loaded machine, each on top of the previous step, so the steps of the third row are not separated.

| Build | Reports an hour | Commit p99 |
|---|---|---|
| 0.1.0, without mirrors | 9,090 | 0.54 s |
| The design above | 3,240 | 2.1 s |
| The cache fills the process up to a resident target, reads bypass the page cache, and the balancer knows a disk-bound cluster | 5,220, with one node killed for its memory | 1.4 s |
| Pinned loads are bounded; cold rows are read by workers, all columns at once | 16,000 and 18,200 | 0.61 and 0.33 s |
| A smaller cache of free blocks, and scans offer their segments sooner | 18,500 and 20,300 | 0.38 and 0.74 s |

| Cause | How it showed |
|---|---|
| The cache had 35% of the memory less the operators', and the page cache held copies of the same bytes | 506 MB resident and 241 MB of page cache |
| The network thread served single-row requests, which made about 50 serial reads each. Its probes were late, so the nodes took turns in quarantine, and one read all shards | `mpp.node_load` showed 8 and 0 shards; per-thread counts of reads |
| Loads that busy executors had not taken could exceed the cache | The kill |
| Each load of new keys read random pages of the key directory, which a reclustered table has | Loads took 253 ms instead of 30 ms |

That was about 1.6 times the rate of 0.1.0, against a goal of 3. The commit p99 of about
0.3 s misses its 250 ms too: a correction reads two cold rows, and the limiters that stood for the disks probably
hold each request for up to 100 ms.

A model of the mix, with an ideal cache and two independent nodes, gives 14,400 reports an hour for the two
machines, where 9,000 to 10,300 were measured. In it the rate is nearly proportional to the running queries, and rises by 38% from 300 to 450 MB of cache.
Operators, cached join tables and the heap leave the cache only about 300 of the 840 MB, so those are what to shrink next.

| Tried on the two machines | Result |
|---|---|
| Admitting 3 times the estimated memory while scans wait, to share more | 6,840 against 10,290, probably because the operators displace the cache. It was emulated with the coordinator's `mpp.memory_limit` |
| A weight that grows with the time since a scan's last load | Full scans took over two minutes, though with the admission above. Growth with the scan's age gains 14% in the model; a circular sweep loses 10%, and has the lowest p99 |
| A resident target of 80% | One node stalled for 2 s and was quarantined; the cause was not found. It is now 75% |

The cache was first resized by the engine's main thread. In one of two runs at 16 times the memory, an 840 MB node
then reached 810 MB and was killed three times, probably while that thread waited for a flush. With a thread of its
own and an interval of 10 ms, the peak was 635 MB in one run. The other figures precede that change.

Nodes of 210 MB were killed for their memory within seconds, and nodes of 420 MB within a minute, also without a
resident target; they were not tried again with the thread. What no budget counts takes about 150 MB under 30 sessions.

## Why reads were not shared

A second model, with 240 segments and a perfect cache of 380 MB, gives the loader's order 23,700, 39,500 and 71,100
reports an hour for 30, 60 and 120 running queries. A circular sweep gives a fifth less, and no other order gave more. So the
loss was in the implementation, and a trace of each load showed where. Two nodes had 840 MB and 150 MB/s each; the
rows are cumulative single runs, and those with an asterisk shared busy cores.

| Step | 30 sessions | 300 sessions |
|---|---|---|
| Before | 10,880*, cold start included | Did not drain in 100 s*: two reports estimated at 147 MB blocked the queue |
| New scans count as short until they offer all segments, up to 1,024; admission by measured memory | 7,800* and 9,180* | |
| Output columns are read outside the executor's turn; a scan joins more reads | 10,920* | |
| Directories of 32 segments are read at once, outside that turn | 15,060* | Did not drain in 120 s |
| `malloc` retains 2 MB per arena instead of 36 | | The cache grew from 150 to 360 MB; did not drain |
| A scan joins reads up to a sixth of the cache | 14,340 and 14,700 | 22,020 and 28,200 |

- The executor was in `pread` for 56% to 70% of the time, mostly for 4 kB directories that queued behind the loader.
  The first guess, the output columns of selective scans, was the smaller part.
- With 300 sessions, one node fell into a state that it never left. Its unread loads exceeded the limit for read-ahead, so
  lagging scans were refused shared reads, and read alone later: 2 scans per load, against 20 to 30 now.
- Estimates were 138 MB for a report that held 5 to 18. Admitting all 300 gave 6,390* an hour, because joins spilled and the
  cache vanished; with 250 running, a node was killed for its memory. Eight times the limit, cut back at 35% of real use,
  oscillated between full memory and a blocked queue. It is now four times, cut back at 60%.

0.1.0 ran 5,950 to 6,300 from 30 sessions, so the gain is 2.3 to 2.5 times. Heavy reports still wait for memory while
they hold it through several reads; a higher weight at the loader for queries that hold much was not tried.
