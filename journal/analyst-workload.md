# An analyst's and an operator's work on an untuned schema

The benchmarks' schemas have shaped the engine, so this check used a new one, and only the manual and
the package. It models a music service: 10 million plays in 12 monthly partitions, with uuid and text
keys and a jsonb column; 250,000 listeners with time zones; 750,000 versions of their subscriptions;
100,000 tracks with arrays of tags. Listeners and tracks are skewed. The input is CSV with 2% repeated
rows, and a second file with bad values, CRLF and quoted line breaks.

60 steps, from the load to the export, ran on 200,000 and on 10 million plays. Another 114 small steps
covered corner cases of modifications, partitions, shared CTEs, set-returning functions, windows,
collations and daylight saving time. Every result, row count and error message equalled that of plain
PostgreSQL 18. The faults found were all in speed.

## Timings

Milliseconds for 10 million plays, one run each, on 8 cores of a 32-core AMD EPYC machine whose other
cores were overloaded; data directories on tmpfs. pg_mpp had 4 nodes and default settings. PostgreSQL
had 2 GB of shared buffers, 128 MB of `work_mem`, 7 workers per query and only the primary keys' indexes.
DuckDB 1.5.1 ran in memory with 8 threads; its results were not compared.

| Step | pg_mpp | PostgreSQL | DuckDB |
|---|---|---|---|
| `COPY` of the CSV file | 3,279 | 28,780 | |
| `COPY` of 1 million messy lines, `ON_ERROR ignore` | 207 | 422 | |
| `INSERT ... SELECT DISTINCT ON` into the partitions | 4,516 | 22,397 | |
| `ANALYZE` | 4,707 | 5,701 | |
| Plays by each listener's local hour | 669 | 11,253 | 20,467 |
| Cohorts | 207 | 9,013 | 4,680 |
| Funnel | 114 | 8,942 | 524 |
| Sessionization | 1,253 | 22,996 | 17,067 |
| Pivot by jsonb fields | 116 | 2,165 | 1,644 |
| Join with the valid subscription version | 175 | 7,355 | |
| As-of join, `LATERAL ... LIMIT 1` | 925 | 15,356 | 1,005 |
| Top 5 tracks per genre | 194 | 2,911 | 934 |
| Median per action | 830 | 7,413 | 351 |
| Three percentiles of all rows | 1,451 | 3,125 | 414 |
| Regular expression on a text key | 673 | 979 | 527 |
| Rows per `tableoid` | 4,257 | 1,473 | |
| Upsert and `MERGE` of a summary | 59, 38 | 3,250, 1,450 | |
| `DELETE` of repeated rows by a self-join | 667 | 14,931 | |
| `DELETE` of 500,000 repeated rows by `ctid` | 2,511 | 1,520 | |
| `UPDATE` of a partition key | 625 | 660 | |
| `MERGE` with `INSERT` into the partitioned table | 11,480 | 9,668 | |
| Materialized view: create, refresh concurrently | 96, 109 | 8,759, 7,400 | |
| Sorted CSV export of 2.4 million rows | 4,853 | 5,679 | |
| Scrollable cursor `WITH HOLD` | 286 | 602 | |

The geometric mean is 13x PostgreSQL over all 30 queries, and 6.7x DuckDB over the 24 that it ran.

## What was fixed

No large query took over three times PostgreSQL's time. The large gaps were statements that the
coordinator runs and that fell out of its batching, at one or more round trips per row. Except in the
first two rows, the times were taken on overloaded cores, so only their orders of magnitude count.

| Statement | Before | After | PostgreSQL | Cause |
|---|---|---|---|---|
| `UPDATE` of a partition key, 170,000 rows | 55,575 | 625 | 660 | The batch took `NO KEY UPDATE` locks, and each moved row upgraded its own |
| Array of three percentiles | 3,324 | 1,451 | 3,125 | The host executor ran it |
| Three separate percentiles | 5,133 | 1,474 | | Each had its own sort |
| Upsert into a partitioned table, of 33,000 plays' totals | 5,033 | 135 | 137 | The prefetcher did not route rows |
| `DO NOTHING` with two unique keys, 15,000 rows | 10,981 | 61 | 169 | It handled one key |
| Upsert with a stored generated column, up to its duplicate | 2,036 | 69 | 67 | It did not compute the column |
| Upsert with a `BEFORE UPDATE` trigger, 30,000 rows | 12,617 | 201 | 241 | A trigger disabled it |

With several arbiter keys, which rows are inserted depends on their order. A round therefore inserts only
rows that share no key with an earlier undecided row. A chain of such conflicts could take a round per
two rows, so the host gets what remains after 8 rounds. An update trigger may free or take the key of a
later row, or count the table, so then the conflicting rows are only locked ahead.

Routing partitioned upserts on the data nodes would be faster still. It was not built: batching reaches
PostgreSQL's speed in about 100 lines, and also covers hash partitions and other column numbers.

## What remains slow

| Case | Cause |
|---|---|
| Upserts with a `BEFORE INSERT` trigger; new rows of one with a `BEFORE UPDATE` trigger | Round trips for each row |
| `tableoid` and `ctid` in a query | The binder refuses system columns, so all rows go to the coordinator |
| `MERGE` with `INSERT` into a partitioned table | The coordinator runs it, and scans of partitioned tables are not reduced |
| Inserts with a foreign key, or a function that looks up a key: 3 to 10 times PostgreSQL's time | A round trip per distinct key or call |
| A percentile without `GROUP BY` | The coordinator numbers all values |

## Operations

On the small data set, six sessions ran overlapping bulk updates, merges and upserts while a primary was
killed and copied again (0.8 s), a backup was taken (0.8 s) and the roles were rebalanced (2.5 s). The
table's sums equalled those of the 3,264 acknowledged commits. Promoting the standby took 0.14 s,
attaching the former coordinator 0.6 s, and restoring the backup 1.2 s. `pg_dump -j4` and `pg_restore -j4`
kept the checksums of the tables compared. After 544 statements that were cancelled at random times, some
with open cursors, no query, memory or snapshot remained on the nodes.

All 60 steps also gave PostgreSQL's results for 10 million plays on 3 mirrored nodes with
`mpp.memory_limit` at 64 MB and `mpp.session_memory_limit` at 4 MB.
