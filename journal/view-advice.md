# The query history, and advice on views

All figures are from 4 data nodes on one machine that other jobs shared.

## The history

A ring of 4,096 slots in shared memory, each with a spinlock. Nodes append their CPU time and bytes to the message that
ends a query, so there is no further message.

**Overhead.** `SELECT count(*)` of 100 rows, the worst case, took 1.16 ms and 1.74 ms of CPU over all processes (`pgbench`,
one client, `perf record`). All `clock_gettime` calls of the executors took 1.9% of that, or 33 µs; this bounds the
history's share, since the scheduler reads clocks too. `record_query_usage` took 0.05%. No run compared it with a build
without the history.

**Hidden rows.** The first version showed a role the bytes and CPU time of its statements under row security. Scans apply
leakproof filters to hidden rows too, so those reveal what `EXPLAIN ANALYZE` conceals. So do the statements inside a
`SECURITY DEFINER` function. Only a superuser now sees them; `pg_read_all_stats` is not enough, since its member can run
the statement itself.

## The advisor

| Question | Choice | Rejected |
|---|---|---|
| What is recorded | Text, search path and bound parameters, analyzed again on request | The analyzed tree: every query would pay for serializing it |
| Where definitions come from | PostgreSQL's tree, which `ruleutils` can print | The engine's `QueryBlock`: its expressions have no SQL form |
| What matches, and its cost | The real matcher and logical cost, on scans that do not exist | A second analysis, which would drift from the first |
| Who analyzes | The statement's role | The caller: a domain's constraint in an array constant would run as a superuser |
| Constants in conditions | Their columns become keys | Filters on constants that never varied: `year = 2026` does not vary for a year either |

Wrong guesses:

- **Uniform keys.** They overestimated skewed ones, so no view was proposed for `selected_procedures` or `campaign_revenue`.
  Both appeared after a change that used the frequencies of `pg_stats`, and also lowered the least saving from a fifth to
  a tenth. The first view had 2.10 million rows against an estimate of 2.47 million.
- **`CaseWhen` nodes.** The tree walker does not visit them, so `CASE WHEN event_type = 'purchase'` was stored. The rule now
  applies to every boolean expression.
- **One sample shows the period.** A single range that happens to end on the first of a quarter yields a coarse view. This
  remains; up to four variants of a statement must all read the view.

## Against the views of `bench/`

The history had 100 reports by weight. Another 100, with other parameters, then ran without views, with `views.sql` and
with the advice, alternately, three times; without copies or writes. The unit is the sum of `cpu_ms`. All answers were
equal, except the float sums of `pivot_by_quarter`, which read no view and also differ between runs without views.

| Workload | No views | `views.sql` | Advice | Share of the gain | MB: `views.sql`, advice |
|---|---|---|---|---|---|
| `jarrow`, 20 million rows, all reports | 1,840; 1,791; 1,620 | 767; 839; 779 | 1,002; 911; 1,049 | 78%; 92%; 68% | 161, 82 |
| `events`, 10 million, the 4 reports with a view | 3,589 | 129 | 695 | 84% | 2.3, 6.7 |
| `billing`, 10 million, the 4 reports with a view | 8,780 | 2,569 | 2,719 | 98% | 36, 36 |

For the last two, only the first run was recorded by report. Their totals are dominated by reports that no view helps, and
vary more than the gain: 49,000 to 55,000 and 35,000 to 47,000 without views. The function took 0.2 to 1.2 s. In an
earlier run, estimated rows were 0.93 to 2.2 times the actual ones, and estimated bytes 0.3 to 3.4 times.

The target is 80%, which `jarrow` reaches only in the sum of its runs. The misses:

- `full_star`: the view in `views.sql` filters and joins twelve tables. The advisor has no filters, and lists at most 400
  subsets of the tables, smallest first.
- `category_engagement`: without the filter on `word_count`, only a view by year is small enough, so a part of a year comes
  from the table: 562 ms against 17.
- `top_customers` is slower with either view than without, at this size: 144 ms, against 223 and 263. The logical cost
  prefers the view, so the advisor inherits that error.
