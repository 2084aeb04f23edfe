# PostgreSQL's regression suite on distributed tables

## Method

The suite's expected files cannot be used: row order and plans differ in nearly every one, and a
refused `CREATE TABLE` makes the rest of a file differ. A first runner diffed whole psql outputs, and
left too many lines to read. The second one runs in lockstep:

- A lexer splits each file into statements. Each goes to two psql sessions on two clusters (roles are
  global), one with `mpp` as the default access method and one with `heap` and no extension.
- Output lines are compared as multisets, with the SQLSTATE and row count. Results with a final ORDER BY
  whose order differs are listed separately. Of EXPLAIN, only the SQLSTATE is compared; `\d` is skipped.
- `CREATE TEMP TABLE` becomes `CREATE TABLE`. Otherwise much of the suite tests heap tables.
- A statement that is refused with 0A000 is skipped on both sides; a refused `CREATE TABLE` is repeated
  with heap. There were about 170, mostly exclusion constraints and unique keys.
- The run uses three data nodes. Most files with a difference ran again on one node, where rows mostly
  keep their order of insertion. That separates order-dependent statements from faults.

`regress.so` was not built, so statements that need its C functions fail on both sides. The suite and
the runner are not in this repository.

126 files with 38297 statements ran on PostgreSQL 18.6, and no process crashed. `copyselect` stalled the
runner, and ran later on one node only, without its multi-statement COPY. The files:

select, select_into, select_distinct, select_distinct_on, select_implicit, select_having,
subselect, union, case, join, aggregates, window, groupingsets, with, limit, update, delete,
insert, insert_conflict, merge, returning, portals, portals_p2, transactions, arrays, rowtypes,
rangefuncs, tsrf, boolean, char, name, varchar, text, int2, int4, int8, oid, float4, float8, bit,
numeric, uuid, enum, money, rangetypes, multirangetypes, pg_lsn, strings, numerology, date, time,
timetz, timestamp, timestamptz, interval, horology, inet, macaddr, macaddr8, geometry, tstypes,
expressions, copy, copy2, copyselect, copydml, constraints, triggers, inherit, updatable_views,
rules, privileges, rowsecurity, matview, tablesample, identity, generated_stored,
generated_virtual, collate, collate.utf8, collate.icu.utf8, incremental_sort, select_views,
foreign_key, functional_deps, json, jsonb, sqljson, sqljson_queryfuncs, sqljson_jsontable,
plancache, plpgsql, domain, prepare, truncate, alter_table, polymorphism, partition_join,
partition_prune, partition_aggregate, hash_part, predicate, memoize, tuplesort, fast_default,
random, create_table, create_table_like, create_view, typed_table, tsearch, equivclass, tidscan,
tidrangescan, tid, bitmapops, join_hash, select_parallel, write_parallel, sequence, vacuum,
indexing, create_index, create_misc, without_overlaps, xml, temp.

## Faults

| Difference | Result |
|---|---|
| Comparing or sorting strings with conflicting implicit collations gave rows in place of 42P22. The binder took "no collation" for a type that has none. | Fixed |
| `DELETE ... RETURNING xmax` was 0. | Fixed |
| `variance(numeric)` sums squares as ordinary numerics, while the host's accumulator has no limit. Values with 16,383 decimals gave 13e-1000 for 12e-1000, and values near 9e131071 raised an overflow. | Open, documented. It needs more than 8,191 decimals or 65,535 digits. |

## Remaining classes of difference

| Class | Files |
|---|---|
| Row order: frames and `row_number` over ties, LIMIT or FETCH without ORDER BY, `array_agg`, order of `nextval` and triggers, which of several equal keys represents a group, which row raises first | window, aggregates, join, with, inherit, constraints, identity, transactions, update, tsrf, tuplesort, json, xml, polymorphism, geometry, collate.icu.utf8 |
| Errors for a backward FETCH without SCROLL and for WHERE CURRENT OF without FOR UPDATE, and their consequences | limit, portals, plpgsql, rowsecurity, tidscan |
| How often a function with a notice is called in a filter. Behind a barrier or a policy, no extra call was seen. | subselect, select_views, updatable_views, rowsecurity |
| Physical details: `ctid`, `xmin`, TOAST tables, file sizes, relfilenodes, index locks, the rows of a seeded sample | tid, tidscan, tidrangescan, returning, transactions, strings, vacuum, alter_table, create_misc, temp, tablesample |
| Plans that a function inspects, and `balk`, whose result depends on a parallel plan | join_hash, partition_prune, aggregates |
| An index is not built, so its expression raises no error; the heap's GiST index misses one point that a scan finds | indexing, create_index, vacuum |
| Wording of a duplicate key error | matview |
| A WHERE clause is evaluated, and divides by zero, where the host drops it for a constant HAVING | select_having |

Where a file's three-node diff was long, only its start and its one-node diff were read, the latter after
removing the statements that match these classes by their error or notice.
