# Gaps in an analyst's workload

To find the worst gap, 57 statements on a web shop's schema without any placement options ran with
10,000 and with 1,000,000 orders (3,000,000 lines) on 4 nodes of 2 threads, and on heap tables. These
are single runs on a machine with a load average near 50, so only large ratios count. With 10,000
orders nothing took over 103 ms. Joins, aggregates and windows were mostly 5 to 40 times faster than
on heap tables. These were not:

| Statement | Distributed, ms | Heap, ms | Cause |
|---|---|---|---|
| `products CROSS JOIN unnest(tags) JOIN order_lines`, grouped | 1,620 | 1,236 | All lines went to the coordinator |
| `DELETE` of half of a table by date | 1,094 | 135 | Each row is fetched, locked and deleted through the host's executor |
| `UPDATE` of every row | 2,628 | 2,554 | The same |
| `ORDER BY id OFFSET 500000 LIMIT 20` | 542 | 107 | The heap has an ordered index |
| `TABLESAMPLE BERNOULLI (1)` | 178 | 30 | Sampled on the coordinator |
| `array_agg(... ORDER BY ...)` per customer | 998 | 1,726 | Aggregated on the coordinator |

The first is the worst for a cluster: a function over 1,000 rows made a read-only report independent of
the node count. A LATERAL function cannot be a host source by itself, so the whole statement fell back.

| Option | Verdict |
|---|---|
| A set-returning operator on the nodes | The general solution, also for functions over a fact table, but it needs a new operator and evaluator protocol. Not built. |
| Evaluate the function for its distinct arguments and join back | Needs equality on arrays and jsonb in the engine. Not built. |
| Make the function and the one table that it reads a single host source | Chosen: only the binder changes. |

The function may move next to its table only if no outer join between them adds NULL rows, and if it
is not volatile. The table's own WHERE conditions move along, because `jsonb_typeof(x) = 'array'`
commonly protects `jsonb_array_elements(x)`.

The query took 1,447, 2,224 and 1,564 ms before, and 59, 43 and 21 ms after, on the same data and
overloaded machine, one version after the other.

## The operator on the nodes

A function over a fact table still sent that table to the coordinator, so the first option was built for
built-in functions. The host source remains for the others.

| Option | Verdict |
|---|---|
| Native kernels for `unnest` and `generate_series` | Rejected: jsonb and regular expressions would still be missing |
| One packed list per input row | Rejected: a batch of long lists has no bound |
| The evaluator returns about 1 MB of rows with their input row's index | Chosen. A call that ends inside a row's results is repeated and skips them, so evaluators stay stateless |

Counting the words of 2 million arrays took 3,623 to 3,893 ms before and 396 to 404 ms after (8 nodes on 8
cores, three executions each).
