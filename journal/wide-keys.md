# Text, uuid and sparse keys

## Problem

With 24 million rows, `events` and `billing` reached 1.4x and 1.8x DuckDB. The profiles showed the
same URL being expanded, hashed, compared and copied once per row in each operator that it passed,
and these are cache misses: 600 ns per row in `top_pages`.

Figures are CPU milliseconds of 8 nodes on 8 cores, the median of three runs. The machine had a load
average of 40 to 120 on 32 cores, and unchanged queries moved by 15% between rows of a table.

## Large dictionaries

A segment had a dictionary only up to 65,536 values, and these columns have 70,000 to 250,000 per
segment. The limit is now 262,143 and a third of the rows. Joins, filters and groupings work per
entry, and only on the entries that rows refer to (`CodeCache`). The same build on both layouts:

| Query | 65,536 | 262,143 |
|---|---|---|
| `country_activity` | 117 | 66 |
| `category_engagement` | 604 | 377 |
| `account_pages` | 963 | 242 |
| `funnel` | 793 | 613 |
| `user_page_pairs` | 5,087 | 3,598 |
| `days_to_pay` | 1,126 | 930 |
| `top_pages` | 2,440 | 2,547 |
| `selected_procedures` | 75 | 99 |
| A segment of `events` | 58 MB | 18 MB |

What a large dictionary could cost, and how that is bounded:

- **Memory.** Decoded dictionaries stayed in memory for as long as their segment, without a limit.
  Those with over 4,096 entries now share a cache.
- **Selective queries.** A few rows read their entries directly, and a filter is evaluated on the
  dictionary only after it has tested one row per 16 entries.
- **Pruning.** Codes have no useful bounds, so sorted columns and keys keep the old limit.

## Fewer rows and fewer exchanges

These were in one build; each query is named with the changes that its plan or profile shows.

| Query | Change | Before | After |
|---|---|---|---|
| `top_pages` | The distinct pairs go to the node of their URL, which saves an exchange; the partial aggregation gives up early | 2,547 | 1,149 |
| `churned_users` | An anti join's keys are deduplicated before they are sent | 367 | 126 |
| `duplicate_charges` | Partitions know their key ranges; messages keep more dictionaries | 2,149 | 1,167 |
| `category_engagement` | A Bloom filter that passes 87% is not evaluated on the dictionary | 377 | 265 |
| `receivables_aging` | The partial aggregation, which removed 8%, gives up | 808 | 617 |

A single partitioning key is no longer chosen if its most common value has over half of a node's
share of the rows.

## Queries that had not been tuned

Sixteen further queries on the same tables gave 0.9x to 7.6x DuckDB, with equal answers.

| Query | Change | Before | After |
|---|---|---|---|
| Three `count(DISTINCT)` without keys | One partial table per argument, in which the other arguments take no bits | 5,720 | 2,296 |
| Two `count(DISTINCT)` by status | The same | 1,513 | 1,215 |
| `GROUP BY` a numeric with 500,000 values | Keys keep the first batch's scale; their hash is vectorized | 950 | 412 |

## Wrong guesses

- Partitioning alone made `top_pages` no faster. Interning comes before it, and was the cost.
- One table per distinct argument did nothing for `age_bands` (783 and 772).
- Reading an exchange's buffer once in chunks, instead of once per receiver, was within the noise on
  8 nodes. It was kept because each of 64 receivers touches a separate cache line per row.

## Result

`latency` gave geometric means of 3.9x and 3.5x DuckDB on `events`, and 3.0x and 2.8x on `billing`,
in two runs; these include other changes to sorting and scans. `throughput` with 8 sessions and 60
queries gave 2.9x and 2.5x. Only `patient_concentration` was slower (0.7x): its window without
partitions runs in the session. The Jarrow reports gave equal answers, but the cost of these changes
to them was not measured apart from the others of that day.

With `mpp.memory_limit` at 24 MB and three threads per node, all 36 queries still equalled DuckDB's
answers, and took up to 5 times as long.

## What remains

- A join or sort that buffers a few hundred rows of each of many segments keeps their dictionaries
  alive beyond the cache's limit, and its budget counts only one entry per row.
- Groupings that hardly reduce their input, by text with 100,000 values or more, run at 1.0x to 1.3x
  DuckDB: `age_bands`, several distinct counts by a key, and `ROLLUP` over such a column. Their
  profiles are flat. Each row is grouped, sent and grouped again, and a message repeats strings that
  earlier messages had. A dictionary per stream was not built: several threads write and read one
  stream, in any order.
- The interner is not partitioned, so a single text key with millions of values misses the cache.
- A sampled distinct count of a clustered uuid column is far too low, and one plan then broadcast
  525,000 groups.
