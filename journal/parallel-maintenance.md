# Loads and maintenance on many cores

From 1 to 16 threads, COPY gained 1.5x, CREATE TABLE AS 1.4x, UPDATE 2.7x and VACUUM nothing. One thread ran
all large merges, a load had one build per shard, and one thread per transaction copied rows into the buffers.

**No run has reached the target of 6x.** All runs below shared 32 cores at load averages of 45 to 165, and the engine
got 1 to 8 cores. Elapsed times therefore say little; processor times and the threads' shares say more.

## Design

`ParallelRunner` runs a loop on its caller and on helpers. The caller waits only for started iterations, so loops
nest. Helpers start only for cores without a running executor, and for an eighth of the cores regardless.

| Runner | Iterations | Threads |
|---|---|---|
| `mpp-column` | The columns of a build or merge of at least 16,384 rows | All |
| `mpp-compact` | Tables and shards; the parts of a merge | One per 256 MB of `mpp.write_buffer`, which bounds their rows |
| `mpp-transfer` | Adoptions; the segments of a copy's earlier rounds | 4, because pending chunks delay votes |

Rejected without a measurement: helpers with a higher nice value, because they take the store's and the cache's
mutexes and their caller waits for them; and a semaphore for merge bytes, because the thread limit gives the same bound.

The pause after a merge with several outputs counted the pauses between those outputs as work. By the code, such merges
ran for about a ninth of the time instead of a third. A round of single merges had no pauses inside. Now each part is
followed by one pause. Both defects may have contributed to the backlog and to the slow first minute after a load; neither was reproduced.

## Measurements

One data node, 8 million shuffled Jarrow shipments: COPY with ON_NODES, VACUUM, CREATE TABLE AS and an UPDATE of all rows,
with checksums after the last three. Ranges of three alternating runs: seconds, and the engine's processor seconds in parentheses.
Each row adds to the one above. Compare only within a series.

| Series | Build | COPY | VACUUM | CREATE TABLE AS | UPDATE | Peak GB |
|---|---|---|---|---|---|---|
| 1, 16 threads | 0.2.1 | 5.4–7.1 (6.3–8.8) | 4.9–5.3 (3.9–4.5) | 2.9–3.7 (2.7–4.1) | 6.8–7.8 (8.0–8.4) | 2.8–2.9 |
| | Runners; write buffer of 2 GB | 7.7–8.1 (9.2–10.2) | 4.9–7.7 (4.8–6.7) | 2.1–3.0 (2.1–2.9) | 6.0–8.2 (7.3–8.4) | 3.6–3.8 |
| | Merges read a column when they encode it | 7.5–10.7 (7.8–12.0) | 3.0–4.8 (4.3–4.8) | 2.5–4.9 (2.6–4.7) | 5.8–8.9 (7.5–8.9) | 3.6–3.8 |
| | Unrelated changes, among them the larger block pool | 6.4–8.7 (8.2–9.2) | 3.0–5.6 (3.9–5.1) | 2.0–3.4 (2.7–3.9) | 2.8–6.0 (7.6–8.3) | 4.2–5.0 |
| | Executors narrow the rows, into pool blocks | 3.0–8.7 (9.1–10.1) | 1.3–4.4 (4.4–5.3) | 1.9–2.7 (2.8–3.8) | 3.2–6.6 (8.4–8.6) | 5.0–5.7 |
| 2, 16 threads | Into heap arrays instead; shared origins | 5.7–7.6 (8.1–10.9) | 3.4–4.9 (5.4–6.3) | 2.0–2.4 (2.4–3.4) | 4.9–5.8 (7.2–8.4) | 4.7–4.9 |
| | Bulk lookups use `RowIdRuns` | 5.1–6.0 (7.2–8.4) | 4.0–4.7 (4.9–6.4) | 2.6–3.0 (3.2–3.6) | **2.6–3.0 (3.9–4.5)** | 4.6–4.7 |
| 3, 1 thread | 0.2.1 | 5.5–7.6 (6.1–6.6) | 4.3–4.8 (3.3–4.0) | 2.8–3.4 (2.4–2.7) | 7.2–10.3 (6.4–8.5) | 1.6 |
| | All but the bulk lookups | 6.6–8.0 (6.2–7.4) | **3.3–3.5 (2.6–2.7)** | 2.5–3.6 (2.1–2.8) | 7.3–10.8 (6.6–7.4) | 1.6 |
| 4, load average 45–71 | 0.2.1, 16 threads | 2.9–3.3 (10.2–11.3) | 4.5–5.3 (4.2–5.1) | 1.4–2.0 (4.1–5.2) | 1.2–2.2 (8.1–8.3) | 3.0 |
| | All changes, 16 threads | 1.3–3.3 (8.8–13.7) | 0.9–1.7 (6.6–6.9) | 0.8–1.2 (4.1–5.3) | 0.7–1.1 (4.6–5.4) | 5.7–6.0 |
| | All changes, 1 thread | 2.6–4.6 (5.7–8.6) | 2.4–4.7 (2.3–4.5) | 0.9–2.3 (1.7–4.2) | 1.9–2.5 (3.7–4.3) | 1.6 |

The servers were not pinned, so a load with 1 thread used about 2 cores.

- Parallel merges at first cost more processor time: half of it went to clearing new pages, because each merge held all
  its columns. Deferred columns cut that share to 30%. With 16 threads, VACUUM still takes about twice the processor time of one.
- Narrowing on the executors cut the serial `mpp-load` thread from 12% to 3% of COPY's samples, and from 7–11% to 2% of CREATE TABLE AS
  (one profile each). Its first version, the commit "Narrow the rows of a load on the executor threads", took many small blocks from the pool that queries use.
- The guess that segment builds limit UPDATE was wrong for a reclustered table: about 45% of the samples were in
  searches of row id indexes. Tables whose runs of row ids average under 8 rows still pay that.
- Copying 379 MB to an empty node with 8 threads took 3.1 to 3.9 s before, and 2.7 to 3.2 s with concurrent segments.
- With shared origins, a merge of a million rows of two integers by a random key gives 8.2 bytes a row instead of 10.7, and the
  shipments take 40.7 instead of 41.1. The format is unchanged.

A later series on an idle machine is in [the manual](../docs/performance.md#large-nodes). It confirmed the gains of VACUUM,
CREATE TABLE AS and UPDATE, but not that of COPY, whose medians were 13% slower than in 0.2.1 on one core and 18% on 16.
The cause has not been found.

## Remaining

- Measure the speedups, and the commit p99 beside merges and transfers, on an idle machine.
- The helpers' working memory, one column each, and what their malloc arenas retain are in no budget. With a write buffer of 128 MB, the
  peak rose from 466 to 905 MB on 32 threads, and from 402 to 613 MB on 8 (one run each, together with the larger block pool).
- Clearing pages is the largest entry of the profiles of COPY, VACUUM and CREATE TABLE AS (13% to 35%).
- A build's key set, sort order, file write and key check are serial, and a load has only one build per shard. `mpp-copy-input` has 4% of COPY.
  VACUUM runs one merge per shard at a time, and `partition_rows()` is serial.
- A reordered segment keeps its row ids and their index, without which a single-row write would scan the column. One updated row
  makes it store all origins again; avoiding that needs a new encoding. The shared index is built twice.
- Unchanged: `mpp.reserved_disk_space` (concurrent writes now count against it), 4 shards per node, 2 transfers per node and
  4 pending chunks per transfer. Splits gain only the parallel encoding.
