# Writes and commits by shard

## Row locators and ctids

A locator has 13 bits for the shard and 50 for the row id, but a ctid has 47 usable bits.

| Option | Assessment |
|---|---|
| A table per transaction with an entry for each row that reaches the session | Memory grows with every scanned row, and a ctid would not survive its transaction |
| Both ids directly below 2^33, and a table per session of 2^22-id ranges above (chosen) | Most ctids stay valid everywhere, and one entry serves 4 million rows |

The order of indirect ctids differs between sessions, so statements sort by locator before they lock.

## Replicated tables

The session used to receive all rows of a replicated table and send them to each node. They are now
written on the leader of one shard, which sends its write set at the vote. That removed a branch from the
writer, from loads and from bulk modifications. The cost is that a row lock in a replicated table, such as
a foreign key check takes, makes every node vote.

One mistake: a rewrite builds its scan by hand, and did not mark it as a scan of the replicated shard. It
worked while nodes read all their shards by default, and emptied the table once that default was removed.
The random DDL test and the restore tests found it.

## Cost of four shards per node

4 nodes with one executor thread each, no followers, on a machine at a load average of 60 to 85. The
figures are CPU milliseconds per operation of all server processes, including their background work, in
three alternating runs. The newer build also has other changes, such as the probing of nodes.

| Operation | Coordinator, 7d6d4fd | With shards | Data nodes, 7d6d4fd | With shards |
|---|---|---|---|---|
| COPY of 1,000 rows | 3.8 to 4.2 | 5.1 to 5.6 | 4.0 to 5.8 | 5.7 to 6.1 |
| Two point updates and a commit | 1.6 to 1.9 | 2.2 to 2.4 | 1.9 to 2.2 | 2.0 to 2.2 |
| `UPDATE ... WHERE id IN (a, b)` | 2.3 to 2.8 | 3.0 to 3.5 | 2.9 to 3.6 | 3.8 to 4.2 |
| `INSERT ... SELECT` of 1.45 million rows | 7.0 to 7.1 | 7.6 to 8.9 | 251 to 398 | 265 to 319 |

A profile of the coordinator during point updates showed no single cause of the increase. A session still
sends one request per shard, not per node; combining them was not tried.
