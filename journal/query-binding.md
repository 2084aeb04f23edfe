# Getting from a PostgreSQL query to the engine

## The problem

Every SELECT must run and give PostgreSQL's answer, the heavy work must reach the data nodes, and the
coordinator is the one machine that does not scale: its CPU time per report bounds the cluster.

## Where to take the query from

| Option | Assessment |
|---|---|
| Translate the host's finished plan | Not built. It pays for the host's join search and then discards the order, which ignores the network. Correlated subqueries arrive as per-row SubPlans. |
| Push down through path hooks, as a foreign data wrapper does | Not built. It also needs the join search, and has no hook for decorrelation. |
| Bind the analyzed `Query`, and split it when a part is unsupported | Chosen. |

Splitting a `Query` rather than a plan lets one binder serve all routes: the lower part of a split is
an ordinary `Query`, and so is the scan of an UPDATE that is reduced by its join.

## Binding at every execution

A plan could hold the optimized tree with parameter slots. It holds the `Query` instead, and each
execution binds and optimizes it with constants. Kernels that need a constant (a `date_trunc` unit, a
LIKE pattern), row group and partition pruning, routing to one node and the join order then work for
prepared statements too, and no storage id can go stale in a cached plan.

The price is a second binding at planning time. Best of 9, in ms, with 1 million shipments on 3 nodes
and the machine heavily loaded by other work:

| Query | Planning (first binding) | Second binding and optimizer | Session CPU, mean of 200 |
|---|---|---|---|
| Lookup by primary key | 0.03 | 0.05 | 0.29 |
| `monthly_revenue`, 3 tables | 0.16 | 0.19 | 1.04 |
| `full_star`, 13 tables | 0.25 | 0.91 | 3.13 (2.23 in a run of 800) |

The profile of `full_star` is flat; its largest entries are the optimizer's join search. Reusing the
first binding when nothing was folded would save at most the first column, and is not done.

## Decorrelation

The textbook method joins every correlated subquery with its *domain*, the distinct outer values. The
plan has no shared subtrees, so a domain means running the outer query twice. Correlated conjuncts are
therefore pulled upward, and equalities pass aggregates, windows and limits as extra keys. A domain is
joined only at the operator where that stops: a non-equality below an aggregate, an outer column in a
projection, a UNION, or an outer join. The domain's conditions are null-safe equalities, written as
two plain ones, so the rest of the algorithm and the hash join need no special case.

Three details decide correctness:

- A count over no matching rows is 0. The aggregate is left-joined, counts are coalesced, and the
  expressions above it are evaluated after the join.
- Pulling a filter above `12 / quantity` would raise errors for rows that match no outer row. Such a
  projection gets a domain.
- A subquery under CASE must not raise "more than one row" for rows that skip it, so the enclosing
  conditions join with it.

All 22 TPC-H and 99 TPC-DS queries at scale factor 1 bind without any fallback, and return the rows of
plain PostgreSQL on 3 nodes.

## Float variance

Partial sums of squares are the easy distributed form, but for values around 1e9 with a spread of 1
the squares need 18 digits and a double has 16. The engine has no Welford state, so the binder
computes each group's mean from a copy of the input and sums the centered values. That reads the
input twice. The mean is clamped to the group's range, so that equal values give exactly 0.

## Wrong guesses

- *Enums can stay opaque.* `state = 'ok'` was then a coordinator-only call, which fetched every row.
  Equality now compares the bytes, and order and labels are a CASE over the catalog's members.
- *A host source needs only the columns that some operator reads.* A subquery can pass on a column
  that nothing reads, and the second binding then missed it: 33 of 4,000 random queries failed.
- *A tree search can cross the error boundary at each level.* The jump buffers overflowed the stack on
  a sum of 1,500 terms that PostgreSQL accepts. Searches now recurse in the host's frames.
- *PostgreSQL's variance of equal floats is 0.* It is not always, so a test that compared the text failed.

## Errors that PostgreSQL raises, and those that it does not

- `CASE WHEN ok THEN (SELECT sum(a / b) FROM t) END` failed even if `ok` was never true. Skipping the join
  is not enough, because the slices below an exchange start at once. The subquery's inputs are now
  semi-joined with a copy of the outer rows that need it, under a barrier. That computes the outer rows
  twice, so it is done only if the subquery divides by a column or calls the host.
- `extract(year FROM d)::integer = 2024` had become a range, which hid the error for an infinite date.
  Keeping the call would lose pruning for a form that BI tools generate. It is now a CASE on the infinities,
  which the scan reduces to the range for a segment without them: 2 to 5 ms for 60 million rows, as before.
- Errors for rows past a LIMIT remain. Without ORDER BY, which rows come first is arbitrary here.
