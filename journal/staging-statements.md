# Statements that staging jobs and tools write

**Problem.** Sixteen ordinary staging statements ran at 0.26 times DuckDB's speed, and a few generated ones were 100 times
slower than an equivalent. Each left the nodes' vectorized operators.

## Decisions

| Case | Chosen | Not built, and why |
|---|---|---|
| A scalar subquery in a filter | Run it first, and bind its value as a constant | A runtime filter would prune neither partitions nor their locks, and leave the estimates wrong |
| A small foreign table | Read it completely in its own subtransaction | Streaming it had lost a remote write, when a hidden error rolled back without a remote savepoint |
| Casts from text | Partial kernels, which pass unusual rows to PostgreSQL | Complete parsers would have to repeat every spelling and message |
| A recursive CTE | PostgreSQL's loop, with the keys of each step as a filter on the nodes | A loop of distributed plans needs its own `UNION`, `CYCLE` and lazy evaluation |
| Bit aggregates | A minimum, maximum or sum for each bit | An accumulator would be faster, but each kind of aggregation and window would need it |
| Sequences in an upsert or `MERGE` | The coordinator numbers the new rows of the nodes' plan | Ranges for the nodes would leave gaps, and need a protocol |
| Numerics with over 38 digits | Cheaper conversion of their text form | A 256-bit physical type affects every operator and encoding; it remains the real fix |
| `row_number() OVER ()` | A number within the task, plus the counts of the preceding tasks | |

## Results

CPU time of all servers in milliseconds, for 4 one-thread nodes and tables of 4 to 20 million rows. Each is the better of
two runs through `psql`, or one run if it took over 3 s. The load average was about 100 before and 60 after, so a factor
below 1.5 means nothing. Each statement isolates one change.

| Statement | Before | After |
|---|---|---|
| Three jsonb fields | 19,730 | 3,420 |
| Text to timestamp | 2,220 | 270 |
| `unnest` | 2,690 | 970 |
| `md5(concat_ws(...))` | 7,610 | 2,110 |
| `regexp_match` | 15,030 | 1,790 |
| Float to numeric | 6,630 | 1,540 |
| Sum of products of quotients | 9,580 | 3,810 |
| Exact `stddev` | 2,440 | 2,270 |
| Recursive CTE of three steps | 22,040 | 2,210 |
| `ARRAY(subquery)` | 3,970 | 10 |
| `bit_or` | 740 | 340 |
| `MERGE` with a sequence | 5,510 | 1,100 |
| `row_number() OVER ()` | 1,550 | 350 |
| Total of a partition | 700 | 140 |
| Moving float average | 9,550 | 940 |
| Window with a frequent key (wall time: 4,842 and 1,774) | 5,480 | 5,260 |
| Many-to-many join | 3,410 | 110 |
| Outer join below an inner join | 220 | 70 |
| Key filter through a self-join | 820 | 90 |
| Result of 2 million rows | 3,810 | 2,790 |

## Wrong guesses

- Faster formatting and parsing of `BigNumeric` alone gained 12%. Most time went to the rows that fit 128 bits, which a
  vector in text form converted one at a time.
- A faster integer square root did not speed up `stddev` or `sqrt` measurably. Their time is spread over many small operations.
- Binding every `ARRAY(subquery)` as a join would lose the filter of `id = ANY (ARRAY(...))`, so only correlated ones are bound.

Still slow: deduplicating or updating wide rows, padded keys, `generate_series` without a table, and NULL tests of long strings.
