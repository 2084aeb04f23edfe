# Key lookups and two-row transfers

This continues [round-trip-cost.md](round-trip-cost.md). The target is 40% of one plain PostgreSQL on
the same 8 cores, with 8 nodes and 32 pgbench clients.

## The limit

Plain PostgreSQL leaves a fifth of the cores idle in this test, and so do we, so about 6.4 cores are
usable. pgbench itself needs 15 to 25 microseconds per statement.

| CPU per transaction (microseconds) / context switches | Plain PostgreSQL | Budget at 40% | At the start |
|---|---|---|---|
| Lookup | 41 / 1.1 | 120 | 152 / 3.0: session 92, dispatcher 27, node 32 |
| Transfer | 300 / 6.7 | 900 | 1,681 / 23: session 787, dispatcher 178, node 713 |

Both are bound by CPU, not by the latency of flushes, which was the wrong guess of the earlier entry.
A wakeup costs an estimated 25 microseconds here, with the cache misses that follow it, and the profile of
our own code is flat. A transfer needs 4 wakeups for the client, 2 for the commit record, 2 x 2 for
the locks and 2 x 6 for the votes (network thread, main thread, three disk waits, session). Those 22
alone are 550 microseconds, and the host's executor needs 150 more.

The machine ran other jobs at a load of 30 to 95, which moved every figure by up to 2x. Small effects
were therefore measured with two clusters at the same time on the same cores ("paired"), where two
copies of one build agree within 2%.

## What was changed

| Change, each on top of the previous | Its own effect |
|---|---|
| Direct connections, and outcomes in a shared queue | Lookups 30,200 to 45,300 a second (157 to 123 microseconds); transfers 3,070 to 4,130 |
| No flush of the id at the first write | Session: 16.7 to 13.8 switches per transfer, and about 6% less CPU relative to the nodes |
| The write leaves with the vote request; one reply for both | Node's network thread: 4.3 to 3.6 switches; no gain in CPU above the noise |
| `poll` instead of a blocking `recv` | Session: 13.4 to 11.0 switches |
| One key probe per lock, delete marks changed in place, no `statfs` per write | Paired: network thread 590 to 552 microseconds |
| Short time slices for the threads that serve requests | See below |

**Direct connections.** A connection from every session to every node does not scale, and across
machines it needs a TLS handshake each. But there the dispatcher has cores of its own. A node now
opens a Unix socket whose random name comes with `ActivateNode`; a session that can connect to it is
on the same machine, and talks to exactly the engine whose disk the dispatcher has checked.

| Case | Why it is safe |
|---|---|
| The node restarts, or comes back with an old disk | The socket is gone, and the next one opens only after the handshake |
| A vote, then an old disk, then a handshake, then the vote is counted | The session raises the vote number and then checks the generation; the dispatcher changes the generation and then reads the number. One of them sees the other |
| The mirror takes over from a primary that still runs | The generation changes before the mirror serves. A snapshot that includes one of the mirror's commits is taken later, so its request does not use the old link |
| The standby is promoted | The node closes the socket on the thread that reads it, before it answers the new coordinator |
| A large request overtakes a small one | A transaction changes to the dispatcher only when its direct requests are answered, and stays there |

**Outcomes in a shared queue.** Phase two was one message per commit and node. It now waits in shared
memory for the next message of any session to that node, or for 10 ms. A reader thus carries the
outcomes that it needs, and a commit on 64 busy nodes sends no packet for phase two. The queue is as
volatile as the message was, and the resolver covers both.

**Ids in blocks.** The earlier entry rejected a reserved range because of the three SLRUs. A block that
ends at every page boundary of them (at most 819 ids) needs no page to be created and no record: the
`rm_cleanup` callback rounds the next id up at the end of every recovery, also of a promotion. The id
is still flushed before the votes, where a concurrent commit has usually done it, and an epoch records
the id before the rounding. An old coordinator disk is therefore detected exactly as before. With a
standby every id is still flushed, so that a write fails at once while the standby is lost. With the
rounding disabled, the new test fails with "transaction ID 2087 is in the future".

**Holding back the write** was rejected earlier because a concurrent `INSERT` of the key would fail
instead of waiting. The lock request of an `UPDATE` now announces the write, and the key counts as
undecided from then on. A held-back write that is lost with its connection fails the commit.

**Locks by key.** The node answered only for a live row that nobody was changing. A busy row, which
skewed corrections hit all the time, or a missing key started a scan, and that waited for admission
behind the reports. The node now finds the version that the snapshot sees, or reports that there is none.

**Time slices.** A commit wakes a node's threads about six times, and each waited for the executor's
slice. Four nodes on one core each, 100 analysts, WAL in memory; milliseconds, one run each:

| | 1,000-row `COPY`, median | All writes, p99 |
|---|---|---|
| Before | 14.4 | 19.3 |
| Slices of 0.1 ms for the network, main and request threads (chosen) | 8.4 | 13.5 |
| Executors at nice 10 | 6.4 | 13.1 |
| Executors in `SCHED_IDLE` | 6.8 | 11.2 |

The last two would starve queries beside any other busy process. With the short slices, lookups went
from 37,600 to 40,400 a second and transfers stayed at 3,900 (one run each); the main thread groups
fewer votes, and needs 12% more CPU when paired.

## The result

Thousands a second, alternately, at a load of about 100 on the machine's other cores. The first two
runs of the old build were disturbed: the cores had almost no idle time.

| | Before | After | Plain PostgreSQL | After, as a share |
|---|---|---|---|---|
| Integer lookups | 15.3; 30.1 | 40.5; 38.6 | 93.5; 105.6 | 43%; 37% |
| uuid lookups | 14.9; 31.9 | 37.5; 34.7 | 97.5; 90.1 | 38%; 39% |
| Transfers | 2.2; 2.8 | 3.9; 3.5 | 13.5; 13.8 | 29%; 25% |

`python -m bench key-access --rows 1000000 --duration 5` gave 34%, 36% and 31% under the same load.
The old build had 28%, 30% and 22% on the loaded machine, against 34%, 35% and 25% on an idle one. The
new build was not measured on an idle machine. Transfers miss the target.

## What did not help

| Attempt | Result |
|---|---|
| The node waits 0.7 ms for more votes | 3,750 and 3,270 transfers a second against 3,540 and 3,650 |
| The same with `commit_delay` on the coordinator | 3,580 and 2,930 |
| `sched_yield` 3 or 29 times before the session sleeps | 44,500 and 40,300; 41,000 and 34,900; against 46,300 and 42,300 lookups |
| mimalloc | Paired: 1,864 against 1,855 microseconds per transfer |
| Huge pages and a larger thread cache for `malloc` | Paired: 1,654 against 1,692 |
| WAL with `O_DIRECT` and `O_DSYNC` | Paired: 1,789 against 1,937. Not used: `debug_io_direct` is a developer option, and plain PostgreSQL would gain too |
| Each engine pinned to one core | Paired: 21% less CPU in the network thread, so its caches are cold otherwise. Not used: the nodes must share their cores |

## What is left

Of a transfer's CPU, the session has 48% (client sockets 10, node sockets 10, commit record 6), the
node's network thread 29%, its main thread 18% (half of it the flush) and merges 4%. No function of
ours has more than 3%. Rings in shared memory instead of the sockets would save at most 7%. The large
step would be to log small writes only in the coordinator's WAL, so that nodes need no flush to vote;
a node would then depend on that WAL for its recovery, its mirror and its backups.

## Commits beside saturating reports, on 63 one-core machines

Samples of the wait events at 200 transfers a second, with mirrors and a standby, split a median of 58 ms:

| Step | Sequential waits | Mean (ms) |
|---|---|---|
| The id becomes durable, and each statement is confirmed | A flush on both coordinators; the confirmations overlap | 4 |
| Two row locks | One round trip each; the writes travel with the next request | 18 |
| Votes | Coordinator, leader, follower, flush, coordinator | 16 |
| Decision | A flush on both coordinators | 5 |
| Waits for row locks | The hottest row is in 7% of the transactions, and its queue sets the p99 | 6 |
| The client | Four statements | 9 |

None of these waits for an executor's time slice or for packet sharing. They compete with the executor for the core,
however. One run of 24 s each:

| Executor threads | Transfer p50, p99 (ms) | Reports an hour |
|---|---|---|
| Unchanged | 58, 179 | 144,000 |
| A kernel time slice of 8 ms, so that any waking thread preempts them | 59, 201 | 133,350 |
| Nice value 5 (chosen) | 52, 162 | 144,900 |
| Both | 52, 146 | 148,950 |

The other bulk threads get the same value, so that their share against the executors is unchanged. A `COPY` that the
nodes parse does wait for the slowest executor, about five times. The coordinator therefore parses up to 2 MB itself
on 64 nodes, instead of 256 kB.
