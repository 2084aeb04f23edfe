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

## What remains

- Grouping by distinct strings is level with DuckDB. The profile is flat: each string is hashed three times,
  and copied into a message, through the kernel, out of the message and into the final table.
- A temporary table is compressed and flushed like any other, whereas DuckDB keeps it in memory. The flush
  is about 70 ms of a 450 ms join. Skipping it would make a power loss look like a damaged replica.
- The kernel often wakes two nodes' executors on one core. Pinning each node to a core took two short
  queries from 9 to 10 ms to 5.5, and from 16 to 19 ms to 12, and changed nothing above 50 ms. It was not
  built, because a pinned thread cannot leave a core that another program uses.
