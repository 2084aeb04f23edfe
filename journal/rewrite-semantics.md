# Keeping PostgreSQL's errors, values and orders in rewrites

## Problem

Seventeen SQL cases returned wrong rows, or raised an error where PostgreSQL returns rows. The random
queries had found none of them, because their expressions could not fail, could not tell 1.0 from 1.00,
and never relied on an implied order. With `tests/random_sql/hazards.py` and a few new expression
templates, 359 of 2,000 random queries differ on version 0.1.0.

Tables of up to 40 rows never reach packed filters, dictionaries or segment files, so `--large-rows` adds one
large table. A query whose estimated cost in PostgreSQL is high is skipped, because waiting for the reference's
timeout made the first run too slow to finish.

## Errors for values that the result does not need

Filter pushdown, join ordering, decorrelation, projections below CASE and batches past a LIMIT all
evaluate more than PostgreSQL does. Three designs were considered; only the last was built.

| Design | Assessment |
|---|---|
| Never move an expression that can fail | Nearly all arithmetic can overflow, so this forbids most pushdown and decorrelation. Every new rewrite must remember the rule. |
| Errors as values, raised when a result needs them | Exact and always parallel, but every kernel, operator, exchange and evaluator must carry them, and an error in a join key has no obvious meaning. |
| Treat the engine's error as a guess, and let PostgreSQL's executor decide | One check of the finished plan and one catch. Successful queries pay a subtransaction, and 0.6% of the CPU time of an EXPLAIN. |

The cost is a slow answer when the repetition is needed: a real error below a join is reported only after
the coordinator has reached that row. Two things limit this. `has_speculative_errors()` proves most
errors in select lists and aggregates real, and the binder still guards the common forms (CASE, FILTER,
LATERAL with WHERE, partial functions behind a correlation), which therefore stay on the nodes. The test is per plan, not
per expression; marking the failing expression would spare more repetitions.

The first analysis took every row of the plan's root as needed. It missed that a LIMIT, a cursor, `SELECT INTO`
or a PostgreSQL plan above the engine may stop early, and that the sort which restores the order of a UNION ALL
reads branches that PostgreSQL never starts. The random queries did not find this, since they discard a query
whose reference fails and seldom put a failing row behind a limit; statements written for this purpose did.
Treating every cursor as speculative made it hold back its first 64 MB, so that now needs a sort in the plan.

Rows that have been sent cannot be recalled, so a speculative plan holds back 64 MB. Holding back all rows
would make a cursor wait for the whole result.

The repetition itself failed at first: PostgreSQL evaluates the equalities that it derives last, so its
sequential scan divided by zero where the reference's index scan did not. Table scans now run the filters
that cannot fail first.

## Equal and identical values

Correlation domains group and join by `get_identity_key()`. A plan that picks one of several equal values is
no longer taken as repeatable; `copy_rows()` shares it instead of refusing the query.

Forbidding every distinguishing filter below a grouping would be right by the standard, but differs from
PostgreSQL, which pushes such filters below GROUP BY, DISTINCT and common window partitions. So the
optimizer pushes them, and the binder adds a barrier where PostgreSQL has none of those operators or does not
push: EXCEPT, decorrelated limits and windows, and CTEs with several references.

## Implied orders

An order is stated as sort keys before subqueries are joined, and restored afterwards. The first version sorted
a window's rows again by its keys, which shuffled the row numbers of peers; it now sorts by a row number.
It also read every branch of an ordered UNION ALL below a LIMIT (11 ms against 2 ms on 5 million rows), so
unsorted branches get their own limit. A partitioned window below a LIMIT without ORDER BY still takes 2.5
times as long as before, because it now returns PostgreSQL's rows.

Float aggregates with an order run on the coordinator. The order of a view does not count, since many views
have an ORDER BY that is not meant for the aggregates above them.
