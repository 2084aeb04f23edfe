# Small reports beside heavy ones

## The problem

Beside saturating heavy reports, a report of 1.5 ms had a median latency of 0.4 s. It waited in four places:

- Every query began in the scheduler's short level, so it queued behind the first 16 ms slice of each heavy one.
- From 16 nodes on, its messages were delayed by up to 60 and 150 ms to share packets.
- Admission knew only estimated rows. At 1 TB, two reports of under 80 core-ms had medians of 14 s.
- At 1 TB, small reports alone made the coordinator send 214 MB of plans a second, and commits had a p99 of 1.1 s.

## Options

| Option | Result |
|---|---|
| A 2 ms slice for all jobs | Prototype: p99 of 612 to 974 ms. The queue's order stays wrong |
| Queries above a million estimated rows skip the short level | Prototype: 114 ms, and 33 ms with a 2 ms slice. The threshold fits one data size, and a selective scan has few estimated rows |
| One queue, ordered by arrival plus a multiple of the cost | Not built. Under saturation every job waits for the backlog, less a constant |
| **Levels of 1, 4, 12 and 500 ms by measured time, and slices that shrink only while a short job waits** | Below |

The coordinator keeps a geometric moving average of CPU time for each plan shape. A shape has no constants, but includes the
magnitude of the estimated rows. That time chooses the level, one of two further admission capacities, and whether packets are shared.

## Measurements

Four nodes with one thread each, 20 million shipments with views, and `mpp.max_running_queries = 90`. Thirty small reports arrive
a second, while closed-loop sessions run the four heavy reports on base tables. Release 0.3.1 and the change ran alternately, three times.
Each run has only about 270 small reports, and other jobs kept the 32 cores at a load of 47 to 70.

| Heavy sessions | Version | Small p50 (ms) | Small p99 (ms) | Heavy reports a second |
|---|---|---|---|---|
| 120 | 0.3.1 | 395; 356; 457 | 822; 702; 953 | 145; 159; 129 |
| 120 | New, `mpp.enable_measured_costs = off` | 11; 11; 8 | 184; 108; 35 | 135; 110; 158 |
| 120 | **New** | 9; 8; 7 | **29; 34; 20** | 137; 143; 173 |
| 400, sharing packets | 0.3.1 | 423; 395; 344 | 1,095; 1,151; 818 | 142; 148; 173 |
| 400, sharing packets | **New** | 9; 10; 10 | **46; 46; 37** | 136; 125; 136 |

Without heavy reports, both versions had a p50 of 7 ms, and a p99 of 16 to 19 ms. In the last row the heavy rate is 14% lower, which is
about the spread between runs; a quiet machine must decide whether that is real.

**Wrong guess: that a wrong level costs little.** The first version had a p50 of 10 ms, but still a p99 of 990 ms. A report whose thread was
descheduled exceeded its level, and went to the end of the heavy reports' queue. A demoted job now goes first in its new level, for up to
32 ms of run time. Counting CPU time instead would leave a job that waits for the disk in the shortest level for ever.

**The cost of not sharing packets.** Small reports alone, on 16 nodes of one machine, took 11.0, 10.6 and 10.8 core-ms each, against
10.6, 9.9 and 11.6 with sharing. Between machines a packet costs more, and that was not measured.

## Commits

The plan of a read-only query now has a low priority. The dispatcher reads its sessions' sockets again after every 16 such plans, and on a
connection the control messages of other sessions overtake them. A commit can still wait for 256 kB per connection, whose order is
already fixed. Only a unit test shows this: over loopback no connection fills, and commits had a p99 of 11 to 17 ms in both versions.
