# The control plane of shards

## Problem

With mirrors, a lost copy stayed lost until an operator ran `mppctl start`, a power cut made 10 and 17 of
64 pairs fail over and be copied in full, and the node count was fixed. `mppctl` also decided which
directory to overwrite, which is how a two-site partition and a damaged mirror had destroyed good copies.

## Decisions

**One plan instead of procedures.** The coordinator stores the map and, beside it, the nodes that should
hold each shard. One loop copies, transfers leadership, removes and drops until the two agree. Separate
procedures for catch-up, repair, rebalancing and resizing were the alternative. Each would have needed its
own durable progress to survive a restart or a promotion; the difference between map and plan is that
progress. `mppctl rebalance` therefore only waits, and `resize` only changes the node list.

**The plan is durable.** Computing it from the map at each start would give the shards of two absent nodes
to the wrong one of the two, and copy them in full.

**The node list is in the layout, not in a setting.** A reloaded setting reaches a session only between
statements, so a session could see a map with a node that it does not know. A standby whose file was not
updated would also be promoted with too few nodes. The setting now only supplies addresses, and a list
that a resize has replaced is recognized by its hash and ignored.

**Locks in shared memory, not in PostgreSQL's lock manager.** The dispatcher would block while it waits
for a commit that in turn waits for the dispatcher to remove a follower. The price is that the deadlock
detector does not see these waits. Transactions that began before the request therefore pass it, and every
attempt has a timeout.

**Removal needs a new answer from the survivor.** When the coordinator is cut off, its connections time out
up to 625 ms apart. "Node A is down and node B is up" is then true for a moment, although B is as silent as
A. The same rule keeps a follower that reports the loss of its leader from being removed for it.

**A ring for new clusters, a greedy planner afterwards.** The first version also placed a new cluster
greedily, by load and then by shared shards. At 301 nodes that gave some nodes 3 peers with two copies, and
up to 15 with three. The ring gives 4 and 6. After growing from 8 to 32 nodes and shrinking to 24, the greedy
planner left 5 to 8 peers per node.

**Slow nodes give up their replicas.** Reads can avoid a slow disk, but every commit that touches the node
waits for it. Eviction trades one copy, for up to `mpp.repair_delay` and the copy's duration, for commit
latency, so a node is evicted only if its shards have all their other replicas. (At first it was one node in the
whole cluster, which let any absent machine block all evictions.) The first version also evicted a
paused node, whose latency passed 4 s before the 5 s timeout closed its connection. It then waited 30 s for
readmission instead of catching up. A node now counts as slow only while it answers other requests.

On 64 machines, two nodes that were cut from each other failed every COPY for the whole 25 s of the cut:
removing only the followers that had not voted left both nodes as leaders. A node on a 20 Mbit/s link raised
the commit p99 from 230 to 550 ms without reaching the limit on flush latency. The failure detector of reads
recognizes both cases, and its verdicts now also lead to an eviction.

**A returning node was evicted again.** Three causes showed in the code. Its peers reconnect later than the
coordinator, and the verdict on such a link could fall on either end, while only the returning end was excused. A
verdict of a slow network that its catch-up had caused outlasted the copies by up to 32 s. And a partition doubled the
30 s that only a slow node needs, because it looks healthy when idle. Ignoring new links altogether for 5 s failed a
test: a missing vote then removed followers on both sides of a partition. That rule now uses the unconfirmed verdict.

**The upgrade copies a promoted mirror back.** Serving the node from the mirror's machine would have changed
the meaning of the user's `[[data]]` entries. The coordinator's check of vote numbers decides whether the
copy is needed, and whether it is complete.

## Measurements

One run each, on one 32-core machine at a load average of 65 to 95, with 4 million shipments, mirrors, the
main job's writes, and 8 analysts with 1 s think time. No report or transaction failed, and the totals
reconciled. The times include the 3 s before obsolete replicas are dropped.

| Step | Time | Worst 5 s: report p99, commit p99 (before) |
|---|---|---|
| 2 to 8 nodes | 11.6 s | 63 ms, 131 ms (24 ms, 74 ms) |
| 8 to 6 nodes | 3.7 s | |
| 8 to 32 nodes | 10.9 s | 400 ms, 227 ms (42 ms, 61 ms), while 24 servers were created on the same machine |
| 32 to 24 nodes | 3.9 s | |
| 2 to 6 nodes, 24 million shipments | 29.1 s | 165 ms, 191 ms (199 ms, 119 ms) |
| `stop`, then `start` of one of 24 nodes | 0.5 s, 0.6 s | |

The second run made 292 copies, which is the minimum: 192 and 24 of the replicated shard for growing, 64 for
shrinking, and 12 for the restart. The dispatcher's idle main thread used 0.9% of a core at 24 nodes.

On one-core machines, growing from 16 to 64 nodes raised the report p99 from about 1 s to 26 s while the copies ran:
each source sent 44 MB/s at 98% of its core. A move now pauses after each segment for six times its transfer time, and a
repair does not. The effect has not been measured.

## Not done

- Shards are never merged, so a cluster that has shrunk keeps more than four per node.

## Reports during a resize

Two mirrored one-core nodes with 40 million shipments grew to eight, beside 300 analysts with 8 s of think time. The
p99 was 0.1 to 0.3 s before. Each row is on top of the previous one.

| Change | Duration | Worst p99 |
|---|---|---|
| Moves pause between segments, and start after the last split | 87 s | 4.8 s |
| The parts of each split move at once; an unsplit shard counts as its parts | 75 and 66 s | 3.7 and 1.6 s |
| No leadership goes to an interim node; no large merges or adoptions on a node that is splitting | 52 and 48 s | 0.27 and 0.37 s |

The splits, at a lower priority, were not the cause. When both replicas of a part were to move, the other old node first got
its leadership, and a quarter more reads. And the parts' small segments were merged and adopted at normal priority, for 40% of
the core, after which a copy fetched 65 MB of a 48 MB shard. A lower priority for all merges was rejected, because a busy node
would never finish them.
