# The largest of millions of groups

## Problem

A third of ClickBench's queries have the form `GROUP BY key ORDER BY count(*) DESC LIMIT 10`, with millions
of keys. They ran at 1.0x to 1.6x DuckDB 2.0.1, and [cheaper grouping](text-grouping.md) had left a flat
profile. For the count by URL, the scan took 4 ms of 253. The rest hashed, sent and merged 4.2 million
groups, of which 10 were returned.

## Options

Only the last was built.

| Option | Objection |
|---|---|
| A threshold algorithm on the nodes' partial groups | Each node must first build its whole table, which is most of the cost |
| Group by a 64-bit hash, then fetch the keys | Still as slow as grouping by an integer (50 ms or more), and wrong after a collision |
| Bound the last count from below during the first scan | A hash does not prove that two keys are equal, so this needs a table of real keys |
| Keep the rows in memory between the two passes | Memory grows with the table, whereas a second scan takes 4 ms |
| Append the pruned rows in a branch that rarely runs | Every query pays for starting its slices |
| Count rows by hash bucket, aggregate the fullest buckets, verify, and else restart | A failure costs both scans |

The plan uses only existing operators, and three kernels. The proof is a sentinel row whose count exceeds
that of every pruned bucket. If it does not sort into the result, no pruned group can.

## Result

Milliseconds of wall time, on 15 million generated rows, 8 nodes and 8 cores. The ranges are of three
alternating runs, with only this rewrite disabled or enabled.

| Grouping | All groups | Pruned |
|---|---|---|
| Count by phrase | 38 to 47 | 17 to 21 |
| Distinct users by phrase | 85 to 97 | 26 to 36 |
| Count by user | 49 to 55 | 33 to 47 |
| Count by user and phrase | 125 to 151 | 41 to 50 |
| The same without an order | 109 to 120 | 12 to 13 |
| Count by user, minute and phrase | 392 to 560 | 65 to 85 |
| Count by URL | 245 to 269 | 68 to 78 |
| Count by address | 55 to 68 | 31 to 33 |
| A computed key that makes all groups tiny, so the query restarts | 150 to 191 | 189 to 219 |

The gain depends on skew. The generated keys follow Zipf's law, and real data with flatter counts, most
likely by user, minute and phrase, may restart. So the rewrite applies only if the statistics show a
frequent value in every plain key, and the last returned group is expected to have twice the rows of a bucket.

## What remains

- `ORDER BY sum(x) DESC` could use the same bound, but NULL sums sort first, and infinities need care.
- Inputs with joins or string functions are not pruned by count, because they would be computed twice.
- Both scans hash every key, which is 21 of the 56 ms of CPU for URLs.
