# Admission

## The problem

300 to 1,000 sessions share nodes with one core and 4 GiB. Running all their queries at once makes
every join spill and every query slow. A plain semaphore has three faults: an idle cursor or a stalled
client keeps its grant for ever; a holder that waits for a row lock can deadlock with a queued lock
holder, unseen by the host's detector; and a few four-hour reports take all grants.

## Decisions

**A grant is never given back; it is only not counted.** The first plan was to suspend and resume
grants around every lock wait and client write, but the host has no hook for those. Instead, each
admission pass looks at the holders: one counts if it waits for the nodes, or did within 100 ms and is
not in a client, lock or sleep wait. The dispatcher repeats the pass every 10 ms while anything is
queued. A holder that resumes does not queue again, since its memory on the nodes is already in use.

**The queue is ordered by deadline**: arrival plus 50 ns per estimated row per node, at most 10 s.
Shortest-first alone would starve long reports at full load.

**A second, smaller set of grants** serves queries that are 8 times cheaper than a holder which has run
for half a second. Letting long holders expire instead would raise the concurrency without limit.

**Small queries skip the queue** (under 20,000 rows per node), so corrections never wait for reports.

## The default limit

8 nodes on 8 shared cores, 20 million shipments, 300 analysts, 40 corrections a second, 7 s a run.
Other jobs loaded the machine, and runs of one setting differ by 20%.

| `mpp.max_running_queries` | Reports per hour | Correction p50 (ms) | Correction p99 (ms) |
|---|---|---|---|
| 3 | 671,000 | 27 | 48 |
| 6 | 747,000; 899,000 | 38; 36 | 76; 221 |
| 12 | 831,000 | 49 | 89 |
| 24 | 1,151,000 | 53 | 117 |
| 6, executors at nice 10 | 665,000; 778,000 | 65; 29 | 235; 59 |
| 12, executors at nice 10 | 1,016,000 | 37 | 77 |

More queries keep the cores busy while one node is behind, and delay corrections. The first default was
6; it is now 12 for one executor thread. A lower priority for the executor threads showed no consistent
gain.

## Many sessions

One aggregate over 3 million rows on the same cores: 1,070 to 1,130 queries a second with 16 sessions,
980 to 1,020 with 300, and 950 to 1,020 with 1,000.

With 100 clients that never read their result, another query took 5 ms. The dispatcher held 3.1 MB per
stalled client, and kept 300 MB after they left. With a stream budget of 2 MB per session instead of 4
it holds 2.1 MB, and `malloc_trim` every 5 s brings it back to 5 MB.
