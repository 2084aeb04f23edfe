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

## Second series: modifications on the nodes, shared plans and merged sorts

The suite's tables are too small to reach most of these paths, and most of its function tests have only
constants, which the host folds. A new libpq runner therefore sent each statement to four clusters: heap,
three nodes with defaults, and three nodes and one node with `mpp.bulk_modification_rows = 0`. From the
second run on, it also derived statements from those whose results were equal:

- After each modification, the whole target table was compared.
- The constants of a SELECT without FROM became the columns of a one-row table, all at once and the first
  two singly, so that kernels and evaluators get the suite's edge values. This found the JSON fault.
- Other queries without LIMIT, windows or list aggregates became a CTE with two references and a CREATE
  TABLE AS. That table's first and last column were grouped, joined, ranked, aggregated to JSON, unnested
  and updated.

| Run | Variation | Files | Derived statements |
|---|---|---|---|
| 1 | None | 96 | 0 |
| 2 | One cluster spills (`mpp.memory_limit = 64kB`), one writes all rows to segment files; kept for the later runs | 117 | 95,603 |
| 3 | A build without the thresholds of merged sorts, rank filters and shared plans, kept for the later runs. Tables are distributed by their first column and ordered by their last, where possible. | 117 | 94,997 |
| 4 | Replicated tables; derived sorts are compared in order | 117 | 108,387 |
| 5 | Default placement | 117 | 108,134 |

The 117 files have 36,159 statements. No process crashed, and no modification differed other than by the
classes below. Notices were not compared. From run 3 on, only statements that had not differed before were
read, at most 8 or 4 per file; the differences of portals, limit and tuplesort in run 1 were read only as
a summary, and those of portals, tablesample and tuplesort not at all from run 3 on.

## Faults

| Difference | Result |
|---|---|
| Comparing or sorting strings with conflicting implicit collations gave rows in place of 42P22. The binder took "no collation" for a type that has none. | Fixed |
| `DELETE ... RETURNING xmax` was 0. | Fixed |
| `variance(numeric)` summed squares as ordinary numerics, while the host's accumulator has no limit. Values with 16,383 decimals gave 13e-1000 for 12e-1000, and values near 9e131071 raise an overflow. | The rounding is fixed. The overflow is documented; it needs more than 65,535 digits. |
| With HAVING or empty grouping sets but no aggregate and no key, the host never reads FROM. The engine did, and WHERE divided by zero. | Fixed in the binder, and in the splitter, which would otherwise have given the nodes the join alone |
| A stable expression in `JSON_VALUE(... DEFAULT x ON EMPTY)` was evaluated in advance, and raised its error although no row needed it. | Fixed: it is a branch, as in CASE |

## Remaining classes of difference

| Class | Files |
|---|---|
| Row order: frames and `row_number` over ties, LIMIT or FETCH without ORDER BY, `array_agg`, order of `nextval` and triggers, which of several equal keys represents a group, which row raises first | window, aggregates, join, with, inherit, constraints, identity, transactions, update, tsrf, tuplesort, json, xml, polymorphism, geometry, collate.icu.utf8 |
| Errors for a backward FETCH without SCROLL and for WHERE CURRENT OF without FOR UPDATE, and their consequences | limit, portals, plpgsql, rowsecurity, tidscan |
| How often a function with a notice is called in a filter. Behind a barrier or a policy, no extra call was seen. | subselect, select_views, updatable_views, rowsecurity |
| Physical details: `ctid`, `xmin`, TOAST tables, file sizes, relfilenodes, index locks, the rows of a seeded sample | tid, tidscan, tidrangescan, returning, transactions, strings, vacuum, alter_table, create_misc, temp, tablesample |
| Plans that a function inspects, and `balk`, whose result depends on a parallel plan | join_hash, partition_prune, aggregates |
| An index is not built, so its expression raises no error; the heap's GiST index misses one point that a scan finds | indexing, create_index, vacuum |
| Wording of errors for a duplicate key, a NULL JSON key and a missing collation | matview, jsonb, collate |
| A session's lower `max_stack_depth` does not apply to the evaluators on the nodes | json, jsonb |

In the first series, where a file's three-node diff was long, only its start and its one-node diff were read, the latter after
removing the statements that match these classes by their error or notice.
