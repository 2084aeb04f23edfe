# Detecting a changed setting at run time

## Problem

The engine, read-ahead and sorted scans compute rows before PostgreSQL's executor asks for them. If a trigger or a `SET`
between two fetches changed a setting that those rows read, the results were wrong. The earlier attempts to compute
the rows again, or to plan around triggers, are in [cursor_keeps_setting](bugs/cursor_keeps_setting.md) and
[condition_keeps_setting](bugs/condition_keeps_setting.md).

## Decision

Plans stay as they are. `SettingGuard` stores the settings at a node's first row, and raises an error if they differ at a
later row. Conditions are also compared after the last row, because the new value could accept a further one.

| Source of false errors | Rule |
|---|---|
| PostgreSQL also computes the expression before its first row | `StreamedExpressions` omits the inputs of sorts and aggregates, uncorrelated subqueries, index conditions, lookups by a unique key and unused columns |
| `now() - interval '1 day'` counted as reading 18 settings, among them `search_path` | Date and time functions read only their own settings |
| `concat(name, id)` counted as reading `search_path`, which a loop over tenants sets | With arguments of scalar types, such functions read only the settings of formats |
| The reads of `get_tenant()` are unknown, and an audit trigger sets something else | A call without a column is evaluated again after any change, and only another value is an error |

PostgreSQL has no hook or counter for a changed setting, and `get_guc_variables()` sorts all of them. For "any setting",
the guard walks PostgreSQL's list of non-default settings, which also has new placeholders.

## Cost

Median milliseconds of five alternating runs on a busy machine, with three nodes. `MOVE` is the cheapest consumer of a row.

| Statement | 0.2.1 | Compare at each row | 0.2.1 | Compare only if code has run |
|---|---|---|---|---|
| `MOVE` over 3 million rows, filter on the time zone | 93 | 134 | 82 | 67 |
| The same, with `current_setting()` | 100 | 188 | 62 | 71 |
| The same, with a PL/pgSQL function | 99 | 702 | 60 | 67 |
| `UPDATE` of 200,000 rows with that function and a trigger | 1,124 | 1,354 | 1,136 | 1,176 |

The first version cost up to 200 ns per row. The guard now compares only after another executor run, such as a fetch,
or if the plan has a trigger or a volatile function. Otherwise a row costs about 3 ns.

## Wrong guesses

- Guards in `EngineScan` and `ReadAhead` seemed sufficient. A `FOR UPDATE` cursor still returned old rows, because
  `SortedScan` reads its whole input for the lock order.
- The comparison after the last row refused `UPDATE ... WHERE id = 1 AND cost < current_setting(...)`.

## Limit

With `ORDER BY` on an indexed column, PostgreSQL may scan the index and evaluate the filter for each row. pg_mpp returns the
result of PostgreSQL's other plan, which sorts. In a comparison of 113 statements, these 4 were the only different results.
PostgreSQL itself returns either result, depending on its statistics, so neither is wrong.
`test_filter_below_order_by_has_the_result_of_the_sorting_plan` compares with that plan.
- A query seemed to contain no placeholder. One below a PostgreSQL source raised XX000, in 4% of 31,000 random statements that
  read a view from a write, a cursor or a volatile function. The guard now examines the placeholder's query.
- An immutable function seemed to read no setting. The output functions of floats and `bytea` do, and so can a default
  argument or the support function of an aggregate.
