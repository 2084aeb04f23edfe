# Views with mixed scales, truncated dates, subqueries and left joins

## Problem

A study wrote nine definitions in the style of dbt models and BI reports, and all nine raised `0A000`, without the expression or a hint.
Seven are accepted now. `count(DISTINCT)` and views on incremental views remain.

## Sums of several scales

PostgreSQL gives a sum the largest scale of its values. `sum(coalesce(charge, 0))` is `0` for a group of NULLs and `0.00` otherwise, and a signed
sum keeps the scale of a deleted value.

| Option | Outcome |
|---|---|
| Cast to the largest scale | Not built: the result's text differs from PostgreSQL's |
| Store `max(scale(x))` | Not built: as for any extreme, each correction would send queries to the tables |
| A hidden key with the scale | Exact for any expression, and it also keeps infinities apart. But ten `CASE` columns can multiply a view's rows by ten |
| One stored sum per scale | Adds columns and no rows, but needs the scales in advance |

`CASE` and `COALESCE` of fixed scales get columns, and everything else gets the key. The key is the text of `x - x`, which needs no new
kernel, and so no new cluster version. That costs a conversion to text for each row; see the build times below.

## `date_trunc` of a date

PostgreSQL casts the date to `timestamptz`, so the key depends on `TimeZone`. Storing the date itself is always right, but has 30 times the rows of a
month. Treating the cast as one to `timestamp` is wrong in `Pacific/Kiritimati`, where 1994-12-31 does not exist and belongs to January. The view
stores the date's own period, and a query matches it unless its zone has a forward step of 12 hours or more.

The first version matched nothing: the rewritten call lacked its input collation, and the binder bound it differently from the query's.

## Plain views and CTEs

The definition is flattened as a PostgreSQL tree. `pull_up_subqueries` was not used, because its result depends on `security_barrier`, which
`ALTER VIEW` can change below stored rows. Readers take no lock on the plain views: `DROP VIEW ... CASCADE` locks in the opposite order.

`CREATE OR REPLACE VIEW` is refused if it changes the query. A rebuild instead would leave older snapshots with the old stored rows and the new definition.

## Left joins

| Option | Outcome |
|---|---|
| Group by the join key, and join in the query | Already possible, but the view has a row for each customer instead of each segment |
| Add the changed rows' matches, and subtract their null-extended rows | Not built: wrong once the unique key is dropped, so the view would have to depend on the constraint |
| Join the rows that match a change with both versions of the nullable side | Chosen: it needs no unique key |

A hidden key tells whether a row has a match. It splits only groups that mix both kinds, and lets the inner join match the same view.

## Measurements

4 million rows and 100,000 customers on three data nodes of one busy machine, through psycopg. Queries are medians of 5 runs on the tables and
101 on the view; a build ran once. Times are in ms, and only large ratios are significant.

| Definition | Tables | View | Build |
|---|---|---|---|
| `sum(charge)` by carrier, as before | 2.9 | 1.0 | 17 |
| `coalesce(charge, 0)` | 3.7 | 1.1 | 16 |
| `CASE ... ELSE 0`, by day | 4.8 | 1.6 | 27 |
| `numeric` without a scale | 2.7 | 0.9 | 157 |
| `date_trunc` of a date | 3.3 | 0.8 | 14 |
| A plain view | 2.7 | 1.0 | 15 |
| Inner join, as before | 8.4 | 1.1 | 19 |
| Left join | 11.4 | 1.0 | 26 |

The advance after an update of one customer took 5.9 to 6.8 ms for the inner join, and 7.2 to 7.6 ms for the left join.
