# Reading past states and cloning tables

A named snapshot kept its rows, but only a change scan could read them, so a past report could not be repeated.
The rejected options were not built or timed.

| Decision | Rejected option | Reason |
|---|---|---|
| A transaction's first query fixes `mpp.read_as_of`, and `make_read_context()` substitutes the snapshot | One value per statement | Cursors start scans lazily, and nested functions share their caller's PostgreSQL snapshot, so one result could mix two states |
| Each query compares the setting with that value | A check hook | `RESET` and rollbacks change a setting without that hook |
| Derived tables are not used | Their stored rows at the snapshot | The state row is in a heap table, so the base of those rows is unknown |
| A policy that may read a table is refused | Evaluating it at the snapshot | It would restore a revoked permission |
| A changed set of partitions fails, except for a new partition with a new storage | Planning with the past partitions | The catalog has only the current bounds. A new storage has no rows in the snapshot |

## Wrong guess: current constraints hold for past rows

A snapshot's rows were planned with the current catalog. After the usual split of a default partition, pruning skipped that partition, and
`WHERE k = 15` found nothing. `SET NOT NULL`, a `CHECK` under `constraint_exclusion`, and a partition that is attached again with other bounds
have the same effect. Refusing each table with a newer constraint would need the age of catalog rows, which subtransaction ids make inexact,
and would end a table's history at each `ADD CHECK`. Past reads now use no constraint and prune no partition.

## Dropped, truncated and rewritten storage

| Option | Verdict |
|---|---|
| The coordinator postpones `DropStorages` | Needs a worker in each database, a list that `DROP DATABASE` can read from outside, and all leaders at that later time |
| A hidden table that takes over the storage | It would depend on types that the same statement drops, and be created inside PostgreSQL's drop |
| The commit stamps all rows as deleted | No new format, but a follower can learn of the drop before an earlier writer's commit, whose rows then have no stamp |
| **The table's record names its dropper, and cleanup removes it** | Copies, splits and backups already carry that record. The rule is the one for a row version |

Retiring every storage would close the race with a snapshot that is created during the dropping transaction, but any long query would then delay the
space that `DROP TABLE` frees. That race ends in an error instead.

The definition is read with command id 0. When PostgreSQL reports the drop, it has already deleted the defaults and constraints, and a rewrite has already
changed the column types and discarded the missing values.

A split compares the replicas' live rows. One replica may have removed a retired table that another still has, so a missing retired table is no divergence.

## Clones

A clone inserts hard links as the transaction's own segments, and marks the rows that its snapshot does not see as dead. Keeping the source's content key
looked natural, because followers and copies find files by it. But a copy of a replica stores each key once, so two tables would have named one
file, and the first drop would have removed it. The key is a hash of the source's key and the target's id instead.

`CREATE TABLE ... (LIKE ...)` renumbers the columns, loses the missing values, and needs a source that exists. One stored definition serves live and dropped tables.

## Automatic snapshots

The dispatcher could create one snapshot for all databases, but cannot read their partitions. The view launcher starts a short-lived worker per
database instead, so no process exists while the setting is off. A fixed share of free space would drop all history on a disk that is full for other reasons.
The rule compares the retained bytes with the free ones, so it acts once history has taken half of the space that it could.

## A lost list

With `global/9882` removed, the coordinator took the list for empty, and its first publication released every snapshot for good. The marker `global/9883` makes
that an error. A flag in `global/9876` would have changed a format that older releases read.

## The time of a clone

Milliseconds in three alternating runs, with three columns on two mirrored nodes whose data directories were in memory. The machine was shared,
with a load average of 76 on 32 cores. The synchronization of the directories on a disk is not included.

| Rows | `mpp.clone_table` | `CREATE TABLE AS` |
|---|---|---|
| 1,000 | 3, 3, 4 | 7, 3, 4 |
| 10 million | 6, 5, 10 | 303, 222, 268 |
