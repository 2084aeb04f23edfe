# string_agg and array_agg on the data nodes

Both ran in the host executor, so every input row went to the coordinator, which sorted and grouped
in one process.

The engine assumes that each aggregate can be merged: across threads, spilled partitions, nodes and
the nested aggregations of DISTINCT and grouping sets. The options were compared on paper, not timed.

| Option | Verdict |
|---|---|
| Call the host's transition functions in the evaluators | They are stateless per batch; a state per group would need its own memory accounting and spilling. |
| A new operator over sorted input | It cannot share an aggregation with `sum` or `count(DISTINCT)` without a join on the group keys. |
| Concatenate self-describing elements, and sort them in a final kernel | Chosen. Concatenation merges like any aggregate, so no planner pass or operator changed. |

The sort position is a `row_number()` over the group, as for percentiles. That window causes the
repartition by the group keys, spills, and knows every type's order. DISTINCT keeps the rows whose
`row_number()` equals their `rank()`, with the FILTER as the first sort key. Without ORDER BY there is
no window, and the nodes build partial lists.

Costs: a sorted list is sorted twice (rows, then integer positions), and DISTINCT sorts all rows
instead of removing duplicates before the repartition.

`SELECT array_agg(x) FROM (SELECT ... ORDER BY ...)` is a common idiom that relies on the input order,
which exchanges lose. It stays in the host executor.

Measured with 3 nodes on 8 cores of one machine, alternating: a sorted `string_agg` of 2 million rows
in 50,000 groups takes 0.25, 0.28 and 0.21 s, against 1.61, 1.19 and 1.84 s in the host executor
(`mpp.enable_query_pushdown = off`), with equal results.

## JSON aggregates, and jsonb and arrays as keys

A JSON aggregate is a `string_agg` of members that the evaluators format with `json_build_array` or
`json_build_object`, so PostgreSQL's own code writes every value. A sorted `jsonb_agg` of 2 million objects in
50,000 groups took 3,001 to 3,738 ms before and 824 to 954 ms after (8 nodes on 8 cores).

Grouping by the bytes of a jsonb or array value would be wrong: `1.0` equals `1.00`, and an array keeps its
null bitmap after its last NULL is overwritten. A kernel writes a canonical string instead, and the group
shows any of its values. Grouping 2 million rows by 5,000 documents, which segments store as a dictionary, took
900 to 1,285 ms before and 8 to 13 ms after.
