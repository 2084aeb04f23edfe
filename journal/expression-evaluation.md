# Exact, vectorized expressions

## Problem

Results must be PostgreSQL's to the last digit and the last error message, and the reports spend their
arithmetic on `numeric`. Kernels specialized by hand, which sum money as 64-bit integers and evaluate
`date_trunc` once per date, ran the reports 8 to 22 times faster than DuckDB on one core.

Figures are CPU nanoseconds per row on one AMD EPYC core with AVX-512, for batches of 2,048 rows, best
of five. The machine was shared, and runs of the same binary differed by up to 1.7x; each pair below was
measured at the same time on two cores.

## The representation of numerics

1. **Chosen by the planner from type modifiers.** Rejected: unconstrained `numeric` has none, and the
   product of three `numeric(14, 2)` values would need more than 38 digits although real ones fit 18.
2. **Always 128 bits with checks.** Rejected: there are no vector instructions for it.
3. **Chosen per batch from value ranges.** Taken. A range that fails to prove safety is first
   recomputed from the values, since bounds from storage are loose.

Wrong guess: that the multiplication would dominate `a * (1 - b) + c`. It was the rescaling of `c` from
scale 2 to 4, done per row in 128 bits. Rescaling by range took the expression from 1.7 to 0.72 ns.

The host derives the scale of a quotient from base-10000 digits, so it differs from row to row, and
division stays scalar:

| Change | Before | After |
|---|---|---|
| Append a value of lower scale without unifying vectors | 243 | 93 |
| Find the leading digit by arithmetic instead of formatting | 93 | 83 |
| Do that in 64 bits | 86 | 61 |

## Branches that must not raise errors

The plain method gathers the rows that reach a branch, and scatters its results. A static "cannot fail"
test would avoid that only rarely, since even numeric addition can overflow. So a cheap branch runs on
all rows and is blended by a mask. If it throws, the error is discarded and that branch gathers from
then on. `CASE WHEN a > b THEN c ELSE 0 END` takes 0.63 ns.

## Once per distinct value

Filling a table of results lazily needs a check per row, and changes the output dictionary whenever a
value is new, which defeats the caches of consumers. Evaluating a whole dictionary at once is wasted on
a large join side of which few rows are used. So a domain is evaluated whole after as many rows as it
has values, which at most doubles the work. Host calls, and expressions that failed on some value, use
the lazy method. `date_trunc('month', d::timestamp)::date` takes 0.09 ns.

Timestamps have too many values for this, but few dates:

| Change | Before | After |
|---|---|---|
| `date_trunc`: cache by date, inline the UTC case | 19 | 3.6 |
| `extract(year)`: the same, without a vector builder | 20 | 2.3 |
| `date_trunc`: find dates by vectorized floating-point division | 3.6 | 1.7 |
| `timestamp::date`: the same | 1.9 | 0.33 |
| `bigint % 7`: the same | 2.2 | 0.26 |

That division is exact below 2^53: a quotient that is not an integer is at least 1/divisor away from
one, which is more than its rounding error.

## Time zones and letter case

A library's own tables can be of another version than the host's, which would give rare wrong answers.
The kernels therefore read the host's zone directory and copy its case mappings at start-up.

## What did not help

- Partial vector loads for LIKE on strings shorter than 16 bytes: 12.4 ns before and 12.6 after, on a
  pattern with two literals. It stayed, since it removes the second code path.
- Pooling the arrays of batches changed simple expressions by less than 15%, within the noise.

## Numeric division

The host chooses each quotient's scale from the leading base-10000 digits of its operands. Finding
them branched on the magnitude, and took 28% of `sum(freight_charge / weight_kg)`; appending rows of
mixed scales took 22%. For operands of at most 15 digits, one loop now does both without those
branches. 32 million rows on 8 nodes of a loaded machine took 251 and 253 ms, against 394 and 387.
The 128-bit division itself is a quarter of what remains.

## Long texts

CPU milliseconds per core for 15 million URLs on 8 nodes, on a loaded machine.

| Change | Query | Before | After |
|---|---|---|---|
| Count characters 16 bytes at a time; an evaluated dictionary's rows pay for the next one | `avg(length(url))` | 114 | 54 |
| Those two, and a final `.*$` is not given to RE2 | `regexp_replace` of a URL to its host | 2,350 | 827 |

RE2's backtracker finds submatches byte by byte, and most bytes of such a match are the wildcard's. The
earlier rule for dictionaries evaluated as many rows as there were entries before the entries themselves,
again in each segment.
