# Hash joins

## Problem

Star queries join up to twelve dimensions. Kernels specialized by hand for them run 8 to 22 times
faster than DuckDB, by testing dimension filters as bitmaps inside the scan, replacing joins with
array lookups and grouping by small codes. A general join has to reach the same shape at run time.

## Decisions

- **Index.** Chained buckets make a probe key that collides with a frequent build key walk that
  key's whole chain. The table therefore holds distinct keys only, and links duplicates separately.
  It stores the full 64-bit hash: the integer hash is a bijection, so one integer key needs no
  comparison and no second cache miss. A small key range uses an array, and consecutive keys use a
  subtraction. Numeric keys that are scaled 64-bit integers take the integer paths.
- **Payload.** Dictionary vectors over the build columns, so that a join copies no values and the
  aggregate sees small string codes.
- **NOT IN.** Three indexes (keys and value; keys of rows whose value is NULL; keys) instead of a
  nested loop for the NULL cases.
- **Spilling.** Both sides are partitioned entirely. Keeping some partitions in memory would save at
  most a tenth of the I/O when the build is ten times the budget. A partition that cannot be split is
  joined in chunks, with the probe rows' states in a file, which works for every join kind.

## What each mechanism gains

Data node CPU in ms per query, three alternating runs with one mechanism disabled at a time; 80
million shipments, 8 one-thread nodes. The 32-core machine was shared and heavily loaded: the same
build varied by 25% between runs. All variants returned the same rows.

| Report | Everything on | No key filters in scans | Redundant joins not skipped | No table cache |
|---|---|---|---|---|
| monthly_revenue | 30, 39, 39 | 233, 225, 253 | 42, 44, 44 | 30, 38, 41 |
| brand_history | 100, 132, 126 | 1931, 1768, 1872 | 134, 117, 137 | 91, 134, 137 |
| full_star | 120, 156, 147 | 1167, 1236, 1277 | 160, 140, 168 | 116, 156, 164 |
| claims_by_carrier | 58, 66, 67 | 856, 882, 914 | 71, 61, 68 | 48, 61, 64 |
| All 12, weighted | 67, 85, 82 | 369, 361, 386 | 84, 76, 85 | 61, 82, 85 |

Key filters are worth 4.2 to 5.5 times, with plans that were chosen on the assumption that they
exist. Skipping joins shows only on `monthly_revenue`.

**Wrong guess:** that caching dimension tables would be a clear gain by itself. It was within the
noise. The small dimensions are cheap to build, and the optimizer avoids building the large one
(400,000 products) by making it the probe side. When the optimizer was changed to charge a tenth of
the build cost for a replicated table, `full_star` took 103, 106, 100 with the cache, 114, 125, 124
without it, and 118, 117, 118 with the earlier plan and the cache. Six other queries did not change
measurably.

## Buckets instead of linear probing

The index described above took 24 bytes per row at half load, and mispredicted the end of most
probes: 11 ns per key with 51,000 sparse integers, all in the cache. Joins now use the aggregation's
`IdTable`, at 6 ids per cache line (11 bytes per row). One pass reads the buckets and another
compares the keys, both without branches; about 3% of the rows then take a slow path. The key must be
fetched, which the exact hash had avoided, but facts that are joined in load order find it near the
previous one. Threads fill disjoint ranges of buckets, and the few rows that overflow a range are
inserted last.

| CPU (ms), minimum and median | Linear probing | Buckets |
|---|---|---|
| 960,000 probes of 51,000 sparse keys, with scan and grouping | 17.6, 20.3 | 10.8, 12.4 |
| `churned_users`, 8 nodes | 367, 388 | 303, 308 |
| `top_providers`, 8 nodes | 494, 499 | 433, 434 |

The same commit vectorized the hash of uuids and the unpacking of integers wider than 32 bits, which
had 60% of `country_activity`: 267, 291 before and 113, 115 after.

## What remains

In a profile of the weighted reports, joins take about 11% of the data nodes' CPU: inserting into
hash tables 4.9%, gathering string codes 2.4%, hash lookups 1.3%, and
array lookups 2.5%. A spilled build yields no key filter. Inequality conditions are in
`range-joins.md`.
