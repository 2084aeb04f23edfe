# Pipelines, scheduling and exchanges

## Problem

A one-core node runs slices of many queries, and any of them can be blocked by a receiver on
another node. Greenplum runs a process per slice, which at 6 slices and 300 queries is 1,800
processes per node. Its bounded streams have deadlocked repeatedly: a join's two inputs blocked each
other (gpdb pull request 1642), then subplans did (7492), and senders never learned that their
receivers had quit (9808).

## Order of pipelines

| Option | For | Against |
|---|---|---|
| A dependency graph; every ready pipeline runs | Builds that wait for the network overlap | A scan's filters and columns are fixed before the builds above it end; stopping a subtree needs reference counts; all builds hold memory at once |
| Blocked senders spill to disk | No order to prove | A stalled client fills the disk |
| One pipeline at a time per slice, in tree order (chosen) | A short proof; a finished build can change what is created below it | Credit round trips of a slice's exchanges add up |

Only the last was built. All slices still run concurrently, and senders fill their initial windows
before the receiver starts. Stopping a subtree is then a destructor. The proof is in
`src/execution/README.md`; `src/engine/query_manager_test.cc` runs six slices on 64 in-process nodes
with a one-byte window, and `tests/queries/test_backpressure.py` runs real servers with it.

## Scheduling

Strict "least CPU used goes first" starves a long report for as long as short ones keep arriving.
The pool first ordered by ready time plus CPU used, capped at 50 ms, with 4 ms time slices. That made
the heaviest reports, which decide the p99, yield to every other at each of their exchanges. Now queries
between 12 and 500 ms of CPU run oldest first, and three levels share the threads 8 : 8 : 1. The bounds
are reasoned, not tuned.

64 machines, 300 analysts with 20 s think time and the writes, one run of 45 to 50 s each (the second
build also had ten minutes of other changes):

| Order | p50 (ms) | p99 (ms) | `claim_exposure` p50 | `monthly_revenue` p99 | Saturated, reports per hour |
|---|---|---|---|---|---|
| By CPU used | 108 | 1,430 | 1,186 | 365 | 100,400 |
| Three levels | 146 | 838 | 632 | 712 | 102,900 |

The cost falls on short reports that pass 12 ms on the slowest machine and then wait for older ones.

## Messages

A slice's last rows, its end markers and the node's result are one write per peer, and the rows that
its tasks hold at their end are merged first. With 64 nodes and small exchanges, that is one message
per pair instead of one per thread plus one. The gain was not measured by itself.

A first version failed a query at its start if a peer was not connected, and otherwise relied on
both ends noticing a lost connection. That misses one order of events: the sender finishes, the
connection is lost with its last rows and restored, and only then does the receiver start. It would
wait for ever. A node therefore remembers finished queries for twice the peer timeout, and reports
an error for them when it loses one of their peers.

## Join filters across an exchange

A selective join above an exchange discards rows that were already aggregated and sent, and a byte
sent costs about 200 times a byte scanned. Two designs were considered. The planner could add a
semi join with a second, broadcast copy of the build side, which repeats its work. Or the receivers
send their finished build keys back to the senders (chosen), which costs one message per pair and
delays the senders' start.

Data node CPU in ms per query, three alternating runs; 80 million shipments, 8 one-thread nodes on a
shared, heavily loaded 32-core machine:

| Query | Without | With |
|---|---|---|
| A year's revenue by customer, then joined with one segment and industry | 149, 203, 220 | 35, 36, 35 |
| The 12 Jarrow reports, weighted | 60, 76, 80 | 67, 85, 82 |

In the second row the difference is as large on reports without any exchange between nodes, so it is
drift of the machine: no gain or loss could be shown there.

Not built: the opposite direction. `claim_exposure` repartitions and indexes 4 million claims,
although the bounds of the probe scan exclude about 90% of them. That join and its exchange took 71
of the report's 116 ms.
