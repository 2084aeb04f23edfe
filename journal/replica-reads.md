# Choosing replicas for reads

## Problem

Every report scanned on every node, so the slowest machine set the rate. On 64 machines a quarter of
the cores idled when all were healthy, and one machine at a quarter of its speed cut the rate to a third.

## When the nodes are chosen

The optimizer named real nodes, before admission, so the choice was up to 15 s old and a retry reused it.
Optimizing again for each attempt would have needed the catalogs during a fetch. Plans now hold
placeholders, which each attempt replaces. A lookup by key lists only its own shard, so it needs no
other node.

## Dividing the reads

Only the last option was built. The others were rejected on the arguments given.

| Option | Objection |
|---|---|
| Each query takes the replica with the shortest queue | Every node caches both copies, and every join table has many variants |
| One assignment of whole shards | With four shards per node, a step is 25% of a node |
| A probability per shard, drawn independently | Some node gets up to eight shards in each query |
| **Six assignments in rotation, changed one shard at a time** | A step is 4% of a node, and a node reads at most six sets of shards |

A node's speed is its busy time per bucket, relative to the median node. That needs no model of a
query's cost, since all nodes run the same queries.

`read_balancer_test.cc` simulates 64 saturated nodes with 10% of noise in each measurement, and requires
92% of the total capacity with speeds from 1 to 2, with one node at a quarter of its speed from 7 s after
it slows, and with one node lost. Two first guesses failed it:

- Adding a constant to both averages, to draw idle nodes towards the median, made a node at a quarter of
  the speed look 6% faster than it was. The whole cluster then waited for it, at 90% to 92%. The constant
  is now a lower limit.
- Returning a shard to its leader whenever it fitted moved 7% of the assignment within 10 s. The leader
  must now stay 2.5% below the highest load.

## Finding slow nodes

The first idea was to time each node's part of real queries. In a plan with exchanges all nodes finish
together, however, so that blames nobody. The dispatcher sends probes instead. A node on a slow link
answers quickly as soon as it is avoided, so it must pass a probe of 256 kB before it returns.

On one heavily loaded machine with 64 nodes, mirrors, 2 million shipments and 4 sessions (one run):

| Case | Reports a second | Longest report (s) | Errors |
|---|---|---|---|
| Healthy | 64 | 0.20 | 0 |
| The first 3 s after one engine is paused | 58 | 0.72 | 0 |
| The next 7 s | 65 | 0.22 | 0 |
| The 8 s after one engine is killed | 62 | 0.25 | 0 |

Fixed thresholds did not fit every cluster: on 256 saturated machines about 30 nodes a minute were avoided, and
most sources of a resize counted as stalled. A node is now stalled only if its whole engine gets no processor, and the
thresholds follow the number of nodes whose verdict was withdrawn within 5 s. Higher constants would have delayed the
reaction to a lost machine in every cluster.

## Repeating a query that has returned rows

PostgreSQL's executor may have consumed rows of a distributed scan although the client has seen none.

| Option | Objection |
|---|---|
| Buffer the whole result first | Defeats `LIMIT` and cursors, and writes large scans to disk |
| Run the statement again | Needs a subtransaction for every statement, and repeats the side effects of functions |
| Make each shard's row order deterministic | Replicas have different segments, and threads interleave |
| **Remember a 128-bit hash of each returned row** | 16 bytes per row; the first megabyte is kept unhashed |

The new attempt holds back its other rows until it has produced all remembered ones. A query that is not
deterministic therefore fails instead of returning a mixture.

## Cached filters

A cached remote filter was identified by the content ids of all nodes. With 64 nodes some shard changes
its reader nearly every round, which would have emptied that cache all the time. The identity is now the
sum of the hashes of the dimension's visible row ids, which are equal on all replicas.
