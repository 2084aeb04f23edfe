# Groupings with millions of groups

## Problem

Ad hoc reports often group by a uuid, a text or several columns that are not the distribution key, group the result again,
count distinct values per period, or ask for medians. `bench/events/groupings.sql` and `bench/billing/groupings.sql` have 18 such
reports. With 24 million rows, their geometric mean took 1,864 ms of CPU time on 8 nodes of one thread, 2,412 ms on one node
of 8 threads, and 2,261 ms on DuckDB 2.0.1. With 62 sessions, the one node needed 4,460 ms per report.

Unless stated, figures are CPU milliseconds of all servers, for the faster of up to two warm runs. The machine (Ice Lake, 32 virtual cores) had a
load average of 60 to 110. That about doubles CPU times, and unchanged reports moved by 20% from run to run. The steps
were measured one after another, not alternately. Every answer equalled DuckDB 1.5.1's.

## The limit

These are estimates. A report reads 5 to 23 million rows. Its packed columns take 1 to 3 ns a row to scan. A row that stays a group of its own
must be written to a partition and read back, which is 3 transfers of 16 bytes, or about 10 ns on this machine; one
table lookup in the L2 cache and the accumulators add 10 to 20 ns. So about 30 ns a row, or 250 ms for 8 million rows. An exchange
about doubles that. The reports took 60 to 600 ns a row.

The profiles were flat, because each row passed the same few steps many times:

| Cause | Evidence |
|---|---|
| Each thread finished its own table, whose groups were then split into 32 small batches, interned and aggregated again | `select_rows`, interning and the allocator led the one node's profile |
| A percentile was a window: a sort of whole rows, and two comparisons per row in floats | The window had 70% of the time |
| Tables were cleared and rebuilt whenever an ascending key outgrew its field | `memset` had 11% to 21% of three reports |
| Several `DISTINCT` arguments were expanded into wide rows, most of them NULL | 600 ns per input row |
| A message of 1,400 rows shares few entries of a dictionary, so each string was hashed, sent and interned per row | The exchange took more time than the aggregation |

## Changes

| Change | Report | 8 nodes: before; after | 1 node: before; after |
|---|---|---|---|
| Percentiles by selection | `slowest_users` | 3,846; 1,524 | 4,217; 984 |
| | `monthly_median_charge` | 1,759; 730 | 1,796; 295 |
| Selecting exact numbers, and casting only the results to floats | `monthly_median_charge` | 701; 417 | 480; 251 |
| No merging of equal rows below a selection, unless 90% disappear | `category_latency` | 1,442; 1,004 | 1,165; 692 |
| Shared partitions and interned ids; no tables while rows arrive | `returning_readers` | 3,412; 3,533 | 5,162; 1,725 |
| | `installments` | 880; 981 | 1,461; 610 |
| A cache of recent keys, by dictionary codes (with the previous change) | `weekly_active_users` | 993; 664 | 1,164; 483 |
| | `patient_years` | 2,559; 1,660 | 4,454; 2,919 |
| A branch per `DISTINCT` argument | `monthly_patients` | 3,320; 1,076 | 2,708; 869 |
| Exchange buffers of 8 MB for shared dictionaries, and of 40 kB per receiver for narrow rows | `page_peak_days` | 3,077; 2,162 | |
| Threads share the ids of dictionary entries; blocks come from slabs | `returning_readers` | | 1,725; 1,220 |
| Partitioning by the interned key, which the next aggregation groups by | `page_peak_days` | | 1,620; 1,184 |
| No filter from a whole table into another join's build side, and a row limit of the join cache that grows with its size | `patient_years` | | 2,535; 1,802 |

One more change concerns the main job at full size, where a node has 1.7 million rows of `active_customers`. Distinct keys
were appended and sorted only for the first million rows; a hash table was then built, and at once replaced by partitions. Eight nodes
with 1.7 million such rows each, and Zipf keys from 16 million, took 797, 789 and 849 ms on release 0.3.1, and alternately 332, 342 and 369 ms now.
The twelve reports on 24 million rows did not change: 25 against 26 ms.

## Result

Geometric means of the 18 reports, each alone. The systems took turns for each run.

| Series | System | CPU ms | Elapsed ms |
|---|---|---|---|
| One warm run; load average 40 | Release 0.3.1, 8 nodes | 1,980 | 326 |
| | Now, 8 nodes | 1,185 | 199 |
| Fastest of three warm runs; load average 53 | DuckDB 2.0.1, 8 threads | 1,734 | 348 |
| | Now, 8 nodes | 1,013: 1.7x | 181: 1.9x |
| | Now, one node of 8 threads | 720: 2.4x | 153: 2.3x |

The target of 4x is missed in both layouts. By CPU time, `daily_reach` is slower than DuckDB on one node (0.95x), and `returning_readers`
is about equal on 8 nodes.

## Idle executors on one node

The states of the executor threads were sampled while 54 to 62 sessions ran the reports on the node of 8 threads. The scheduler was not at fault:
threads slept in the allocator.

| Build | Threads that wait, of 8 | Where | CPU ms per report |
|---|---|---|---|
| Before all changes | 0.5 | The locks of the pool and of `malloc()`: small batches had exhausted the arena. The allocator had 15% of the profile | 4,460 |
| With shared partitions and slabs, just after a start | 0.6 to 1.8 | `mmap()`, which waits while other threads clear huge pages | 894; 810 |
| With `AddressCache`, alternately with the previous row | 0.1 | The pool's locks | 733; 714 |

The last two rows ran 18,600 and 23,900 against 33,300 and 28,800 reports an hour. Once the pool's cache is warm they are equal.
The machine was less busy than for the first row, and never had 8 idle cores, so the share of idle time on a quiet machine is unknown.

## Options

**Percentiles.** The engine assumed that every aggregate can be merged.

| Option | Verdict |
|---|---|
| A list of values as a mergeable state | Not built. One group could not spill, and millions of small groups would each be a string |
| A window function that selects | Not built. The aggregation above it would find every group a second time |
| A holistic aggregate, which the planner never splits | Chosen. Three passes needed a guard, and `split_aggregate()` refuses it |

Without keys the window stays, because the nodes share its sort, whereas one process would get all rows.

**Strings between threads.**

| Option | Verdict |
|---|---|
| Copy the strings into the partitions, and intern per partition | Not built. About 100 ns a row, against 35 for interning each dictionary entry once |
| An interner per thread, translated at the end | Not built. The translation is serial, and the partition function would need the values' hashes |
| One interner under a reader-writer lock | Not built. With skewed keys nearly every batch inserts, so readers would wait in convoys |
| One interner in 16 tables with a mutex each | Chosen |
| 128-bit hashes in place of strings | Rejected: a result must not depend on the absence of collisions |

**Strings between nodes.** A dictionary per stream would send each value once, but several threads write and read a stream in any
order. A large buffer gets most of that gain for a column of one segment, and changes no format.

## Wrong guesses

- **That merging equal rows pays below any percentile of integers.** It did below a sort. A selection costs less per row than the merge.
- **That the join cache's row limit made `patient_years` slow on one node.** Raising it changed nothing, until the useless
  filter from `patients` no longer reached `invoices`.
- **That shared partitions would help 8 nodes too.** They have one writer each, and the new interner is no faster than the old one.

## What remains

- Of the 20 older reports of both workloads, `age_bands` became 10% slower on 8 nodes, while their geometric mean fell by 3%. Its partial aggregation now
  emits 17% more rows, probably because the cache of recent keys misses repeats that are far apart.
- On 8 nodes, a row with a string or a uuid that hardly repeats costs 150 to 400 ns. The profile is flat: interning has 9%, copies and
  zeroing 11%, and hashing, encoding and decoding 12%. The receiver could partition messages without decoding and interning them first.
- With `mpp.memory_limit` at 160 MB for 8 threads, all answers were right. Of eight reports that were compared with release 0.3.1, four took 0.2 to 0.8 times
  its CPU time, and the four that group by `user_id` without a median 1.0 to 1.3 times. A spilled aggregation is still merged the slow way.
- A uuid crosses an exchange as 16 bytes per row, even if it arrived as a dictionary.
- Percentiles without keys, of text, or beside `DISTINCT` aggregates or grouping sets still sort. A few large groups keep few nodes busy.
- Aggregates of strings, and keys of type `char(n)`, still take the slow merge of several threads' tables.
