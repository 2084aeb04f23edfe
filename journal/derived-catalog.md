# The catalog of copies and incremental views

## The problem

A derived table must be exact or unused after every statement on its sources, including those that nobody
thought of. A copy must also behave as an index for `pg_dump`, `LIKE` and partitions, although it is a table.

## Decisions

| Question | Options | Choice |
|---|---|---|
| How DDL invalidates | A hook for each statement marks the state row; or each use compares the storage ids, types and keys | Comparison. A missed hook is a wrong answer, and the mark would make `TRUNCATE` wait for maintenance. It costs a pass over the partitions for each candidate |
| Who owns the storage | The object's owner, with revoked privileges; or the bootstrap superuser | The superuser. An owner can grant itself anything again, and `OWNER TO` and `REASSIGN OWNED` would need code. `pg_write_all_data` still needs a permission hook |
| Rebuild | `TRUNCATE`; or a new table | A new table: the row identity, and so the columns, may have changed |
| Partitions | An empty index on each partition; or none | None. `pg_dump` would create each partition's index before attaching it, so a restore would build all rows twice, with a base for each partition. The indexes that PostgreSQL clones for new partitions are dropped again |
| `CONCURRENTLY` | PostgreSQL's procedure; or `index_create` under `ShareUpdateExclusiveLock` | The latter. The former refuses partitioned tables, and waits three times for other transactions, to protect entries that this index lacks |
| Identity without a key | Refusal; the row locator; the row id with the routing columns | The last. A locator contains the shard id, which a split changes. Rows with equal distribution values stay in one shard, and shards never merge |

## Wrong guesses

- Requiring a unique key seemed harmless, until the largest table of the `events` workload turned out to have none.
- An internal dependency seemed enough for all drops. `DROP INDEX CONCURRENTLY` deletes dependent objects first, and then refuses
  to run in a transaction that has written, so the storage is dropped in a transaction of its own.
- The strict checks first applied to every `IndexStmt`. `LIKE` generates those as subcommands, so `CREATE TEMP TABLE (LIKE t INCLUDING ALL)` failed
  once `t` had a copy. A restore needs lenience too: a partitioned table's primary key becomes valid only after all indexes exist.
