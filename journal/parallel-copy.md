# Parallel COPY

## Problem

The host's COPY parses on one coordinator core: 1 million Jarrow shipments (146 MB) took 3.4 s, or
43 MB/s. At that rate 200 GB take 77 minutes; the target is 5. Results and errors must stay
PostgreSQL's.

## Options

- **The host's COPY in the evaluators** is exact, but each node would parse at about that same rate.
- **A complete native parser** would have to reproduce every date spelling, every error message and
  the `ON_ERROR` rules.
- **A native parser for what is certain, with all other lines deferred to the host** (chosen). The
  session runs the real `CopyFrom()` on a callback that yields only those lines, with their line
  numbers. The native code has no error path for data. The same mechanism gives `ON_NODES` to tables
  with triggers or partitions: all lines are deferred.

Splitting one shared file by byte ranges was rejected: in CSV, a node cannot know whether its offset is
inside quotes. Letting the write operator wait for a conflicting transaction was rejected because the
deadlock detector would not see that wait; it returns the rows to the session.

The tokenizer finds delimiters with SIMD masks. Conversion then runs column by column over a 256 kB
chunk, so its branches are predictable and the chunk stays in cache.

## Measurements

10 million shipments (1.46 GB of CSV, page cache), 8 nodes and the coordinator on 8 virtual cores of an
AMD EPYC, with the primary key enforced. DuckDB 1.5.1 had 8 threads, no key, and a checkpoint. The
other 24 cores were overloaded, so absolute times vary by 2x. Runs alternated, in this order:

| Series | One file through the coordinator (s) | 8 files with `ON_NODES` (s) | DuckDB (s) |
|---|---|---|---|
| 1 | 7.7, 2.8, 1.9 | | 7.8, 5.9, 5.3 |
| 2 | 7.5, 3.4, 4.7 | 2.2, 2.1, 2.6 | 6.5, 8.2, 7.3 |

`ON_NODES` is about 3 times DuckDB's rate. One stream is 1.6 to 2.8 times after its first run, and no
faster than DuckDB in that one. The first run of a new cluster had about three times the system time of
later ones; page faults were 15% of a later run's samples, so first-touched memory is the likely cause.
`CREATE TABLE AS` of the same rows with another distribution key took 2.3 and 1.9 s.

In the profile of one stream, tokenizing is 4 to 5% of the samples, conversion about 10%, `memmove` 9%
and idle time 16 to 19%. So the parser is no longer the limit. Rows are copied for the exchange, encoded
and decoded between the write operator and the store, and copied again into the segment.

| Change | Result |
|---|---|
| 1 MB chunks | No gain: 4.1, 4.4, 4.2 s against 4.0, 4.1 s |
| Higher `malloc` thresholds for `mmap` and trimming | No gain: 3.3, 3.7 s against 3.6, 3.1 s |

## The second profile

20 million shipments (2.9 GB) with `ON_NODES`, on a machine with a load average of 60 to 110, where
wall times varied by 2x. Each change is therefore given as its share of the nodes' samples.

| Change | Before | After |
|---|---|---|
| Buffer rows in narrow arrays, and encode one column at a time: a new cluster's first load, alternating, twice | 8.7 and 7.5 s, with 37 and 30 s of system time | 4.5 and 4.5 s, with 7.7 s each |
| The same, the second load | 4.8 and 4.8 s | 4.9 and 4.1 s |
| Pass batches to the store without encoding them: the thread `mpp-load`, which also gained from the first change | 13% | 3% |
| Pack eight codes at a time with constant shifts: packing and unpacking in the executor | 7.8%, about half of it for the store's encoding | No symbol above 0.3% |
| A date in one multiplication chain; hash tags in the slots of the duplicate check | 1.9% and 2.4% | Not measured alone |

The guess about first-touched memory was right: the first load's extra time is gone. What remains is
flat: parsing is 17%, concatenating batches before the exchange and before the store about 9%, and
gathering rows for the partitions and the sort 6%. Sending the store its batches unconcatenated was not
built: one request per batch of 500 rows would cost as much as the copy.

`python -m bench csv-load --rows 20000000` on that machine, in MB/s:

| Series | DuckDB | `ON_NODES` | Through the coordinator |
|---|---|---|---|
| 1 | 244, 330, 276 | 610, 774, 580 (2.21x) | 692, 532, 446 (1.93x) |
| 2 | 309, 322, 301 | 689, 944, 1,034 (3.06x) | 625, 576, 635 (2.02x) |
| 3, with 1 MB chunks | 341, 395, 407 | 851, 1,073, 1,189 (2.71x) | 578, 582, 600 (1.47x) |

The coordinator's path has no margin, and does not follow the nodes' gain. Its cores idle for 15 to 30%
of the time. One of its eight statements (368 MB) took 620 to 680 ms to stream, 110 to 350 ms to build
and flush the segments, and under 25 ms to commit. Chunks of 64 and 128 kB were no faster. In four
further statements of 580 to 620 ms, the session ran for 230 to 240 ms and the dispatcher's busiest thread
for 265 to 280 ms, and each waited up to 100 ms for a core. So the stream is near the limit of those two
threads, and the build cannot overlap it, because a node's 312,000 rows fit in one buffer. Not tried:
sending chunks past the dispatcher.

A batch of 1,000 rows is shorter than a chunk, so the coordinator parses it. A node spent 1.6 ms of CPU
on its 125 rows on that machine: 37% in the main thread's WAL write and flush, 19% each in the network
thread and in building the segment, and 25% in merges. No function had more than 1.1% outside the
kernel, so nothing was changed.

## A bug that the random test found

For invalid UTF-8 near the end of a deferred line, the error named line 19 instead of 16. The host reads
ahead to complete the character, and the callback had already set the next line's number. It now sets the
number only when the host's buffer is empty.

## Enums and domains

One such column sent the whole input through the coordinator's parser. The plan now carries an enum's
labels, and a domain's constraints join the table's as predicates that defer a line. For 2 million
CSV rows with a domain, an enum and a text column (3 nodes on 8 cores, alternating) a load takes 0.46,
0.16 and 0.23 s, against 1.50, 1.38 and 1.34 s for a table that a fourth column with a volatile
default keeps on the coordinator.

## Sequences and other volatile defaults

PostgreSQL numbers rows in input order. A line that `ON_ERROR ignore` skips takes no value, and one
that `WHERE` rejects takes one.

| Option | Verdict |
|---|---|
| The session counts a chunk's lines and reserves a range before it sends the chunk | Rejected: skipped lines leave gaps, the session would have to scan every byte for quotes, and with `ON_NODES` it has no bytes |
| A range per node | Rejected: not in input order |
| A node reports a chunk's row count and keeps it; the session computes values in input order, between the lines that the host parses, and sends them | Chosen. It is exact, and works for any default that cannot read the table |

`nextval()` takes a buffer lock per call and writes WAL every 32. `reserve_sequence_values` instead
advances the sequence's page by a whole range and clears its `log_cnt`, so the host's next `nextval()`
logs a position beyond the range. `nextval()` followed by `setval()` would race with other sessions.

## Binary format, `WHERE` and replicated tables

A binary tuple is treated as a line: the chunker follows the length fields, and whatever is malformed
goes to the host, which raises its own error. The evaluators cannot call receive functions, whose
argument has the type `internal`, so arrays and rarer types stay on the coordinator.

The byte order mark was skipped only on the paths that the hook took over, which left out `WHERE`,
heap tables and temporary tables in read-only transactions. The hook now takes every `COPY FROM`.

Copies of a replicated table must agree on row ids, so the nodes return parsed batches to the session,
which writes them in requests of 16 MB.

The session's CPU time for 400,000 shipments, in ms, three alternating runs; the first column is the
same build with a chunk size above the input's:

| Load | Parsed by the coordinator | Parsed by the nodes |
|---|---|---|
| Omitted `serial` | 1,105, 1,428, 1,496 | 46, 48, 34 |
| Omitted `gen_random_uuid()` | 1,721, 1,465, 1,848 | 426, 430, 443 |
| Binary | 1,136, 926, 959 | 89, 97, 92 |
| `WHERE` | 1,256, 1,088, 1,110 | 30, 31, 34 |
| Replicated, 2 nodes | 1,017, 1,005, 1,121 | 120, 155, 139 |

## COPY TO

PostgreSQL formatted every exported row in the session. The nodes now compute each row's line as one more
projection: the types' output functions, native or in the evaluators, and a kernel that escapes and joins
them. PostgreSQL still opens the output and writes the header, so its options and errors are unchanged.

| 3 million rows of 8 columns to `/dev/null`, 8 nodes on 8 cores | Time, three alternating runs |
|---|---|
| Formatted by PostgreSQL (`mpp.enable_query_pushdown = off`) | 1.56 to 1.98 s |
| Formatted on the nodes | 0.43 to 0.47 s |
| With `ON_NODES`, to files that are flushed | 0.34 to 0.48 s |

A row costs about 1 µs on the nodes, of which the line kernel is a fifth. Floats stay in the evaluators:
PostgreSQL's shortest form differs from that of `std::to_chars` at the bounds of a rounding interval.

`ON_NODES` needed three decisions:

- A node that renamed its file when its own rows ended would publish a part of a failed export. The nodes
  therefore report to the session and wait for its end marker, as in a two-phase commit.
- A node without rows writes an empty file. Otherwise an earlier export's file would be loaded with the new ones.
- The plan has no row limits and is never repeated, because a program would get its first rows twice.
