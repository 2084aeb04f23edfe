# Costs that grew with the node count

Counts are from 8 and 64 nodes with mirrors and TLS on one busy machine. Release 0.2.1 and the new version ran twice,
alternately; the table has the higher figure. Each row shows one change, except the last, which shows two.

| Sent bytes | 0.2.1: 8 nodes | 64 nodes | Now: 8 nodes | 64 nodes |
|---|---|---|---|---|
| A node, for a join with a cached remote filter of 20,000 keys | 7,371 | 5,961 | 7,307 | 5,740 |
| The same, with a snapshot from before the dimension's last commit | 32,298 | 45,572 | 7,324 | 5,759 |
| The coordinator, for a sum over three distribution keys | 8,484 | 80,293 | 2,435 | 3,182 |
| The coordinator, for a `COPY` of 1,000 rows | 13,800 | 184,589 | 7,491 | 48,586 |

## Older snapshots

A query takes its snapshot before admission, and only a shard's latest state had a content id. With a long queue, most
queries could therefore use no cache.

A prototype hashed the row ids of each older state. That costs milliseconds per query, ends at a million rows, and does
not help local join tables. Instead, a shard now remembers the content ids before its last 64 commits. A snapshot that
sees a prefix of them gets the id that this state had, and with it the fingerprint that is already computed. Other
snapshots, and transactions that have written the table, get none. The cache keeps two versions of each entry. A local join
table's version was the maximum of its shards' ids; older states made that ambiguous, so it is now a sum of hashes.

## Writes

Each request carried up to 8 bytes per node of incarnations, and each shard had its own request with the schema. A request
now has only its receiver's incarnation, and a node's shards with up to 16 kB of changes share one. A shard that
meets a conflict is repeated alone. Larger changes keep their own requests.

## A leader without the replicated tables

Reads now use a follower instead of sending the replicated rows. The test showed that this state is shorter than
assumed: the controller moves the leaderships away, unless an open writer holds them.

## Lists of keys

The last step of the optimizer replaces all nodes by those of the keys. A repartition routes by the shards of all nodes,
so such plans are left alone. A small hashed table still needs all nodes, because the coordinator does not know its empty shards.

## Opening sessions

The guess was that the extension's state per session is the cost. It is not. The table has the means of 100 sessions
in each of three runs, on the same data directory with and without the library.

| Per session | Without the library | With it | Linked with `--as-needed` |
|---|---|---|---|
| Private memory after connecting, kB | 1,309 | 1,353 | 1,354 |
| The session's CPU, ms | 8.2 to 9.7 | 8.3 to 10.6 | 9.6 to 9.9 |
| The postmaster's CPU, ms | 2.3 to 2.6 | 5.2 to 6.2 | 4.3 to 5.0 |
| The postmaster's mappings | 177 | 540 | 400 |

A first small distributed query adds 108 kB. The postmaster forks serially, and copies five mappings for each of Abseil's 64
libraries. RE2 needs 36 of them; removing those would take static builds of both, which conda-forge's packages lack.

## Not done

The coordinator still sends each report's plan to every node, so its bytes per report grow linearly. The limits of 4
million rows for a cached broadcast and of a remote filter's size are unchanged.
