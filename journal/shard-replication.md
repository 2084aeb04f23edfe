# Shards and voting replicas on the data node

## The problem

A row could be read on one machine only. On 64 machines, one at a quarter of its speed cut the rate
from 95,000 to under 30,000 reports an hour. Mirrors replayed WAL and could not answer queries, and
replicated tables had a second mechanism, in which the session relayed every write to every node.

## The design, and the options

**Replicate at the vote.** The leader runs the statements, and sends the result in phase one. The
alternative, in which the session writes every replica, fails for loads: they number their rows after an
asynchronous sort, so the replicas could not agree on row ids. It would also sort and encode twice.

**The replica id is part of a table's key.** A request releases the store's lock while it reads
segments, and a copy may replace the replica meanwhile. With the id in the key, the request then fails
at its next lookup. No code path needs a second check.

**Nodes have no map.** A request names its replicas. A map on the nodes would be one more state that
could be stale. The map that they do get only steers early file transfers and large merges.

**Row ids name deleted rows.** Positions are cheaper, but need the same segments on all replicas at all
times, so every small merge would have to be ordered with the write sets.

**Followers adopt large merges by row id, and poll for them.** The first version let every replica merge
by itself. That is correct, but once a table's files have all been merged, a returning node shares none
with the leader and fetches everything. Three repairs were considered:

| Option | Why not, or why |
|---|---|
| An ordered log of merges | Needs a position per follower, retention and recovery of its own |
| Catch-up by sets of row ids | The last round, under the commit pause, would translate all dead rows |
| Adoption (chosen) | It is a local merge whose output is given. It needs no order and no durable state, and a missed poll costs nothing |

**A lost write set is proved, not timed out.** The first plan failed a follower whose write set was
`mpp.peer_timeout` late. A slow leader would then have caused the removal of healthy followers.

**Both halves of a split get new shard ids.** If one kept the id, a row locator from before the split
could name the wrong shard. With new ids it fails with a serialization error. Ids have 13 bits, which
allows 4,096 shards however they came about. That leaves 50 bits for row ids: 350,000 a second for 100
years, in each table and shard.

**Version 1 is converted in two steps.** Its records do not say which tables are replicated, or how they
are hashed. They load as one hidden replica, and one request with that part of the catalog turns it into
two real ones, with the code that installs a copy. No segment is read.

## One mutex, not one per shard

A lock per shard was planned. Before building it, the store's mutex was measured with a preloaded
wrapper of `pthread_mutex_lock`, on one node with 8 executor threads, 4 shards and 10 million rows. The
machine had a load average of 60 to 80 on 32 cores, so preemption inflates all hold times.

| Work | Wall time | Mutex held | Summed waits |
|---|---|---|---|
| `UPDATE` and `DELETE` of all rows; two runs | 2.4 s, 2.7 s | 1.40 s, 1.65 s | 11.3 s, 13.2 s |
| The same, with claims decided outside the lock; one run | 1.9 s | 0.08 s | 0.6 s |
| 32 clients with two-row transfers; two runs | 8 s | 1.8 s | 1.1 s, 1.3 s |

The contention came from one loop, which decided each row of a bulk modification under the lock. Four
locks could have divided that by four at most. The loop now runs unlocked on the assumption that nothing
conflicts, and set operations under the lock test it. That divided the hold time by 18.

Shard locks would not help the transfers, whose requests mostly run on the one network thread. They
would also cost two simple rules: a vote is one atomic change of the records across all shards, and a
replica is checked and used under one hold of one lock. So the store keeps its single mutex.

## What shards cost

Two data nodes with one executor thread each, the Jarrow schema, and a load average of 60 to 110 on 32
cores. Release 0.1.0 ran at the same time as the new build, which also has the segment cache and other
changes. The figures are the CPU milliseconds of all data servers, for 6 million shipments; the median
and the range of three runs.

| Operation | 0.1.0 | 4 shards per node | 0.1.0, mirrors | 4 shards, 2 replicas |
|---|---|---|---|---|
| The whole load | 6,670 (6,070-7,580) | 7,070 (5,560-7,370) | 8,670 (8,030-10,430) | 8,130 (7,830-8,770) |
| `COPY` of 32 rows | 1.7 (1.2-1.9) | 2.8 (2.2-2.9) | 4.1 (2.9-4.3) | 3.7 (3.4-3.8) |
| `COPY` of 1,000 rows | 4.6 (3.7-6.0) | 6.3 (4.6-6.3) | 8.9 (8.0-9.7) | 8.8 (7.1-9.5) |
| Two-row transfer | 1.8 (1.6-2.0) | 2.3 (2.0-2.6) | 3.3 (2.9-3.6) | 3.3 (2.4-3.3) |

A stand-in with eight partitions had predicted a load 1.9 times as slow. It is not, because rows are
split by shard once per megabyte, and all shards of a node share one vote and one flush. A small batch
makes four segments per node instead of one, which costs 0.6 ms per node to encode and merge. With
copies, that is offset by the WAL streaming that is gone. It remains without them.

For reports, separate runs showed the new build 15% to 50% slower, with the same profile. Larger segments
changed nothing. Page faults were prominent, but another eviction policy for the block cache did not
reduce them, and it was dropped. Most of the gap was the machine. With both clusters' executor threads
on the same cores and the queries alternating, on 20 million rows and with 30 draws per report:

| Report | 0.1.0, ms | Shards, ms | Ratio |
|---|---|---|---|
| The weighted mix | 10.8 | 11.1 | 1.03 |
| `monthly_revenue` | 6.7 | 7.5 | 1.12 |
| `customer_statement` (1.27 over 1,000 draws) | 2.4 | 3.8 | 1.62 |
| `trial_balance` | 55.6 | 56.1 | 1.01 |

What remains is up to 0.7 ms per node and report. One part is inherent: each shard has its own partly
matching row groups at the ends of a date range, which made 135 scanned groups of 123 in one report.

## The simulation

The simulation now runs the real shard controller, write sets, copies, splits and adoption on three
nodes, with crashes, old and empty disks, and promotions after which the old coordinator goes on.

It found one bug, at seed 465, that neither the model checker (one shard) nor the tests on three
threaded nodes had. A transaction wrote two shards, and was still prepared on a node for one of them when
that node received a copy of the other, with the transaction's committed stamps. A stamp counts as
undecided while a prepared record names its transaction. So after a restart the node dropped the other
delete marks of the same record, and returned old row versions. A copy now settles the transactions
whose stamps it brings. With that fix, 6,000 seeds passed, with 914,000 commits and 498,000 map changes.

To see what the simulation detects, one rule at a time was removed:

| Removed rule | First failing seed |
|---|---|
| The last round waits for running commits | 0 |
| The handshake checks the vote number | 1 |
| The source settles its prepared transactions first | 2 |
| An old disk marks its replicas incomplete | 3 |
| The leader epoch is checked after the votes | None of 465 |
| Vote numbers rise with each activation | None of 465 |

The last two counterexamples need too many coincidences for random faults. `tests/replication/test_write_sets.py` and
`tests/replication/test_replicas.py` construct them on real servers.
