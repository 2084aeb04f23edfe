# Grouping and writing millions of long keys

## Problem

ClickBench's 43 queries (15 million generated rows, in the original's order and with its cardinalities) and
db-benchmark's 10 groupings and 5 joins (10 million rows, each stored by `CREATE TEMP TABLE AS`) took as
long in total as on DuckDB 2.0.1. The slowest statements group by, or write, millions of strings.

Figures are CPU milliseconds per core, of 8 nodes on 8 cores. The machine's other 24 cores were compiling,
and an unchanged query moved by up to 20% between runs.

## Partial aggregation of clustered keys

A user's rows, or a site's URLs, are close together, so a segment's dictionary removes about 60% of the
rows, and one table for all segments only 10% to 15% of the remainder.

| Query | One table | Series of 32,768-group tables | Dictionary codes |
|---|---|---|---|
| Distinct users | 70 | 72 | 45 |
| Count by user | 91 | 98 | 61 |
| Distinct users by region | 130 | 131 | 97 |
| Count by user and phrase | 249 | 248 | 213 |
| Count by URL | 329 | 415 | 319 |

The wrong guess was that cache misses in the large table were the cost. Small tables ("Aggregate clustered
keys in a series of small tables", reverted) still hashed and copied every entry, and emitted 20% more URLs.
Grouping by codes touches no key until it is emitted.

The optimizer's estimate only admits that path. A hash sample of the emitted keys ends it once 30% of them
repeat, so a wrong estimate sends each group about 2.4 times at worst. Sampling costs a third hash of each
string, which is why URLs gain so little.

## Other changes

Each is named with a query whose profile it dominated.

| Change | Query | Before | After |
|---|---|---|---|
| Keys that other keys determine are computed per group | `GROUP BY ip, ip - 1, ip - 2, ip - 3` | 168 | 85 |
| `<> ''` removes one value from the estimate, which saves an exchange | Distinct users by phrase | 170 | 111 |
| A run of equal new keys is inserted once, and tables start at the earlier size | Distinct users by region | 88 | 52 to 61 |
| A written column keeps its dictionary; short strings are copied inline | Join that writes 9 million rows | 346 | 273 |
| No sample of a column with a small dictionary; 8 digits per step | The same | 273 | 213 |
| Sort by one word of leading bits | Median by two keys | 272 | 159 to 209 |

## Result

Speedup over DuckDB in wall time, as geometric mean / total time, with equal answers:

| Statements | Before | After, two runs |
|---|---|---|
| ClickBench | 1.37 / 1.01 | 1.61 / 1.63, 1.52 / 1.57 |
| db-benchmark | 1.34 / 1.02 | 1.48 / 1.19, 1.45 / 1.03 |

The Jarrow reports on 40 million rows took 29.7, 27.8 and 30.1 ms of CPU before, and 31.0, 29.6 and 27.8
after, alternating. The new functions are under 0.1% of their profile.

## Waking, hashing and encoding

The data was generated again, with the same sizes. Each row compares the final code with and without one
change, in milliseconds of wall time over three alternating runs. The other 24 cores were busy.

| Change | Statement | Without | With |
|---|---|---|---|
| An idle executor is confined to its node's cores | Three sums | 3.9 to 5.2 | 3.4 to 4.0 |
| | Distinct users by phone model | 11.5 to 13.2 | 8.8 to 10.2 |
| Two build threads per core | Temporary table of 2 million rows | 45 to 67 | 40 to 45 |
| | Join that writes 9 million rows | 240 to 296 | 235 to 276 |
| Fixed-size keys, vectorized conversions and fewer copies in the encoder | 10 million groups, written | 693 to 742 | 530 to 573 |
| | Join that writes 9 million rows | 261 to 293 | 252 to 262 |
| Fixed-size keys in the interner; an earlier bound of a batch's strings | Two extremes by 100,000 short strings | 67 to 76 | 58 to 64 |
| | Sum by 1.2 million long strings | 207 to 224 | 218 to 243 |
| Vectorized sort keys and rounding; arrays that grow to powers of two | Median by two keys | 209 to 340 | 179 to 202 |

- The kernel often woke two nodes' executors on one core. A pinned thread could not leave a core that
  another program uses, so it is confined only while it sleeps. Queries of 2 ms gain nothing reliably: one
  was slower in three runs, and equal or faster in three longer ones.
- Storing a fixed-size key for every interned string made long keys 5% to 13% slower. Only short ones have
  one now, which leaves up to a few percent.
- The wrong guess was that instructions limit the encoder. It passes over each column about six times, and
  waits for memory: removing three copies gained about 3%, which is within the noise.
- With all these changes, the Jarrow reports on 20 million rows took 2.8 to 3.2 ms each with 32 sessions,
  against 3.0 to 3.1 without. With one session they took 5.1 to 5.5 ms, against 5.7 to 7.0.

With [group pruning](group-pruning.md), and with other work on the executor, the speedups over DuckDB are:

| Statements | Before | After, three runs |
|---|---|---|
| ClickBench | 1.60 / 1.48 | 2.43 / 2.53, 2.50 / 2.40, 2.08 / 2.29 |
| db-benchmark | 1.29 / 1.04 | 1.61 / 1.35, 1.63 / 1.32, 1.51 / 1.34 |

The first column alternated the engines for every repetition, and the second for every four, which favors
short queries on both.

## What remains

- Grouping by distinct long strings, without a LIMIT, is level with DuckDB. Each string is hashed three
  times, and copied into a message, through the kernel, out of the message and into the final table.
- A temporary table is compressed and flushed like any other, whereas DuckDB keeps it in memory. With
  `fsync` disabled as an experiment, the joins that write 9 million rows took 159 to 183 ms instead of 194
  to 230. The flush stays: after a power loss, a truncated file would look like a damaged replica, and stop
  the copies and backups of a shard that also holds permanent tables.
- Percentiles still sort. The sort itself is a seventh of the median's time; the exchange and the gathering
  of sorted rows cost more. Selection would need a holistic aggregate that can spill.
