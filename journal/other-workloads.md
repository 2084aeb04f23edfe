# Schemas without dense integer keys

The Jarrow reports join on small integers, which is the engine's best case. `bench/events` and
`bench/billing` were written, with all their queries, before any of them was timed, and were not
changed afterwards. All 20 answers equalled DuckDB's in the first run.

Figures are for 8 million fact rows and 8 nodes on a virtual machine that other jobs loaded. The same
build's CPU time moved by up to 2x between runs, so builds alternated and every run is listed.

In the first run the geometric mean was 2.36x DuckDB on `events` and 2.30x on `billing`.
`user_page_pairs` (0.71x), `age_bands` (0.92x) and `patient_concentration` (0.98x) were slower.

## Changes

Times are milliseconds of CPU on all nodes. The first three changes were in one build; each is
measured on a query whose profile it dominates.

| Change | Query | Before | After |
|---|---|---|---|
| Expand compressed strings in runs | `account_pages` (62% in that loop) | 471, 336, 513 | 370, 347, 317 |
| That, and prefetching the build side's strings | `category_engagement` (37% in `memcmp`, 20% expansion) | 373, 206, 354 | 222, 237, 197 |
| Year comparisons become ranges | `pivot_by_quarter` | 88, 50, 73 | 49, 39, 51 |
| The same, in the session | `monthly_active_users` | 30, 10, 20 | 1.1, 0.9, 1.2 |
| Exchanges keep a shared dictionary | `top_pages` | 1027, 1050, 859 | 630, 673, 672 |
| | `user_page_pairs` | 2357, 2370, 2527 | 1743, 1530, 1765 |
| | `duplicate_charges` | 1029, 1167, 1008 | 857, 739, 892 |

The second "before" run of the first four rows met a quiet moment: DuckDB needed about 25% less CPU then.

**Strings in runs.** A URL has about 20 codes, and two loops over them (size, then expansion) each
mispredicted their end. Now 2,048 codes are expanded in one loop that records each code's offset.

**Years.** `extract(year FROM t) = 2026` was estimated at 2,828 of 8 million rows instead of 2.7
million, so the distinct count ran on the coordinator, and no row group was skipped. A range fixes
both. `timestamptz` is not converted, because its bounds depend on the time zone. With a cast to
`integer`, an infinite date is now compared instead of raising the cast's error.

## Wrong guesses

- Abseil's string hash had 14 to 17% of `top_pages` and `user_page_pairs`, so the aggregation's
  interner got XXH3 and prefetching. `top_pages` did not change (1172, 574, 1088 against 1056, 1027,
  968), and the symbol kept its share. The caller was the exchange's buffer, which rebuilt a dictionary
  every megabyte. A profile with callers would have shown that at once.
- Radix partitioning was expected to be the gap for millions of groups. The group table's own
  functions are about 12% of `top_pages` and 20% of `duplicate_charges`, so it was not built.

## What remained then

- A partial aggregation that removes 4% of the rows (`user_page_pairs`) or 0.3% (`duplicate_charges`)
  takes about a fifth of the query. Giving up earlier is wrong when the input is much longer than the
  sample, and a row sent between machines costs more than a row grouped.
- A window without `PARTITION BY` and a deep `OFFSET` sort on the coordinator's one thread: 44 ms for
  350,000 rows in `patient_concentration`, and 86 ms for 1.2 million in `payment_page`.
- `row_number() = 1` sorts every row, where one row per partition would do.
- A text column with more than 65,536 values in a segment has no dictionary, so a filter or join
  expands and hashes each row: about 40 ns for a URL.

## CSV loads

With 288 and 434 MB, `ON_NODES` loaded 594, 702 and 300 MB/s, and DuckDB 88, 99 and 123. These files
are too small to be fair to DuckDB, which kept 3.6 of 8 cores busy on 4 million rows. Its 13 CPU
seconds for those 580 MB would allow 350 MB/s. `preserve_insertion_order = false` did not make it faster.

## A later run

With all changes, at a load average of 75 to 100 on 32 cores, the geometric means were 1.87x and
1.78x, and four queries were slower than DuckDB. CPU times taken a minute later were at or below
those of the first run, so the wall times of the two runs cannot be compared.
