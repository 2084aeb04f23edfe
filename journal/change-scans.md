# Scanning the changes between two snapshots

## Problem

A pipeline could find changed rows only by comparing two copies of a table. Copies and incremental views need the
same rows in every query, so the fixed cost of the scan matters as much as its throughput.

## Finding the rows

A segment's insertions and deletions are sets of positions, each stamped with its transaction. The changed rows are the
union of the stamps that one snapshot sees and the other does not, without the rows that were both inserted and deleted.
Cleanup merges only stamps that no covered snapshot can tell apart, so nothing new is stored.

A first prototype subtracted the two snapshots' sets of hidden rows. That copies all deletions of a segment, however
old. It also needed one scan for each sign. Now one scan returns both, with a hidden sign column.

`Table::capture_changes` runs under the store's lock. CPU time for one table with segments of 64 rows and two columns,
without cleanup, in three runs:

| Case | 1,000 segments | 100,000 | 100,000, with the lowest stamp |
|---|---|---|---|
| An ordinary capture | 0.16 to 0.22 µs | 0.12 to 0.13 µs | 0.16 to 0.17 µs |
| No changes | 0.18 to 0.19 µs | 0.13 to 0.15 µs | 0.17 to 0.18 µs |
| 200 changed segments | 132 to 147 µs | 158 to 180 µs | 153 to 164 µs |
| The same, if a transaction older than all segments ran during the snapshot | 314 to 388 µs | 46 to 58 ms | 1.1 to 3.0 ms |
| 100 segments between two snapshots; all others are newer | 226 to 251 µs | 44 to 46 ms | 0.9 to 1.0 ms |
| All segments are new | 0.7 to 1.0 ms | 122 to 136 ms | 148 to 181 ms |

Wrong guess: that the catalog's index by highest stamp would suffice. It selects everything that was written after the
oldest running transaction of the first snapshot. Each entry now also has the lowest stamp, so that an irrelevant
segment costs 10 ns instead of 450. An index of every stamp would remove those 10 ns too, but each commit and cleanup
would have to maintain it; it was not built.

## The identity of a scan

`VersionRange` holds both snapshots by value, and is part of `CaptureKey` and of the serialized operator. The prototype
encoded them in the storage id. Indexes into a list in the plan would be shorter, but mean nothing in a cache that
outlives the plan. A range with only `to_snapshot` reads a table at that snapshot; a partition that was attached
between two snapshots uses it.

## The SQL interface

A PostgreSQL function cannot return a table's columns plus one, so the row is a composite column. The engine has no row
type. The planner hook therefore replaces each `(data).column` by a column, also through subqueries, views and CTEs.

| Representation in the `Query` | Consequence |
|---|---|
| The function's entry, recognized by the binder (not built) | Privileges, policies, inheritance and plan invalidation would all be written again |
| **The table, with an internal `TABLESAMPLE` method** | PostgreSQL supplies those, and its `SampleScan` is the general path. Key reads and scan reductions already refuse sampled tables. PostgreSQL's planner must be kept from using constraints, by `OFFSET 0` |

Medians of three alternating runs; 40 million rows on 4 data nodes of a loaded machine:

| Query | ms |
|---|---|
| A sum whose segments are all pruned | 1.56, 0.95, 1.06 |
| A sum of no changes | 1.39, 1.29, 1.20 |
| The same for a table of 1,000 rows; of 100 partitions | 1.53, 1.77, 1.35; 2.73, 2.21, 2.49 |
| 1,000 updates, each in another row group | 3.35, 3.95, 3.51 |
| 1 million updates, in all row groups | 15.4, 14.2, 11.8 |
| The same with a subquery as the name | 13.8, 13.4, 10.3 |
| The same through the function itself (`WITH ORDINALITY`) | 2,037, 1,865, 2,213 |
| A sum of the whole table | 16.1, 14.3, 12.0 |

A subquery as the name first ran through the function, in 2.5 s. The binder now evaluates it.

## Traps

- A deleted row can violate a constraint that was added later, and also its partition's bounds: rows are deleted from a
  default partition before their own partition is created. Change scans therefore prune no partitions.
- A detached or dropped partition leaves no trace in the catalog, so each snapshot records `pg_inherits`. A partitioned
  table without partitions has no scan that could check that record, and is left to the function.
- A `REPEATABLE READ` transaction reads a partition that was attached after its snapshot. A consumer that then retained
  this snapshot got those rows twice. `mpp.create_snapshot` now raises 40001.
- PostgreSQL resolves a polymorphic `OUT` column by the written position of the arguments. If named arguments start with
  another than `row_type`, `data` has type `text`. Such a call is not expanded.
- The whole-row reference that EvalPlanQual adds for a view has the view's row type, also after a pull-up from `EXISTS`.
  Views get no further columns in such statements.

## Open

The optimizer guesses that 1% of the rows have changed. A capture of many changed segments holds the store's lock for
about 1.5 µs each.
