# Copies of a hashed dimension on every node

## Problem

On 64 one-core machines `full_star` took 47 ms of every node, and sent 730 kB from each. It
repartitions 4.2 million joined rows to meet 3.25 million hashed customers, whose filter keeps 96%.
[Caching broadcasts](bytes-between-nodes.md) had been dismissed because that filter has 25 variants.

## Method

8 nodes on one machine hold all customers, and an eighth of each of the last 200 days of the 1.3
billion shipments, so a node has about the rows and groups that it has among 64. Bytes are exact. CPU
is per node and query, with the two variants alternating query by query, in three rounds of 20. Other
programs kept the machine's remaining cores busy. Loopback makes bytes nearly free.

## Design

The nodes cache the join table of the *unfiltered* columns, and the join applies the filter. The summary
exchange, which already found the versions of cached filters, checks that every node has the version
that the snapshot sees.

| `full_star` | kB sent per node | CPU (ms) |
|---|---|---|
| Repartition | 364 | 18.3, 18.4, 18.6 |
| Copy cached | 3 | 10.2, 9.6, 10.0 |
| The query that sends the copy | 6,400 | about 80 more, by its operators' times |

The plans with and without a copy differ in their distribution above the join, so the coordinator must
choose before it knows whether the nodes have one.

| Option | Verdict |
|---|---|
| Always plan the broadcast, and send it on a miss | Not built: after each change, every query already queued would send 6 MB per node |
| Count each table's commits on the coordinator | Not built: it misses evictions, restarts, old snapshots and copies that are too large |
| **Guess a hit, and restart on a miss** | One mechanism for all causes, and the row limits of exchanges already restart queries |

One query sends the copy once the others have forgone half of its estimated cost, which took 17
`full_star` queries. The required amount doubles with each copy, up to 64 times the cost, and is reset
when a copy has saved twice its cost. In the simulation of `broadcast_history_test.cc`, where a copy
costs 16 savings, no period from 1 to 99 queries per change loses 5% of a saving per query, and a period
of 250 gains over 85%. The simulation does not charge for restarts, of which there is one per query
that was queued when the table changed.

In 55 s of the main job on 8 nodes with 16 million shipments, 40 analysts and a change of `customers` every
10 s, 89 of 110 sampled plans read the copy, and all 100 replayed reports equaled DuckDB's answers.

## What failed

- Resetting once a copy had saved *its own* cost lost 12% at a period of 21: a copy that broke even was
  followed at once by one that did not.
- A restart at first queued for admission again. With 300 sessions on 64 machines, that gave `full_star`
  a p99 of 24 s, against 12 to 14 s for the other reports. The session now keeps its grant.
- Ruling out every plan with an append, because one branch could return rows before another misses,
  also ruled out ROLLUP. Only an append whose rows stream to the client matters.
- A query that has returned rows is repeated with the same plan when a node is lost. Its copy may be
  gone by then, and no other plan is possible, so that attempt sends a plain broadcast.

## Not built

The same for a *repartitioned* table would remove the exchange of `claims_by_carrier`. A node's part
depends on the shards that it reads, so every move by the read balancer would be a miss, and tables of
that size are seldom unchanged.
