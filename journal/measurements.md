# The baseline, and the first measurements on real machines

## The baseline

The baseline is `35d47a4`, the first commit on which the main job was run on separate machines. With
300 analysts, 80 million shipments and 8 one-core data nodes it was valid: 142,476 reports an hour,
p99 12.4 s, commit p99 84 ms. An earlier build had already reached 3.6x DuckDB alone and 4.6x with 16
sessions on one machine. The README and the architecture page came later, as did the run of the 12
reports on 64 nodes of one machine.

## Which commit gave which figure of the first performance page

| Commit | Figures |
|---|---|
| `95797f5`, before its rebase onto the standby | The fault run of 31 minutes in docs/guarantees.md |
| `aad7229` | Disk |
| `41ede89` | Time and bytes of each report on 64 machines; the profile and the idle times |
| `b757684` | 30 minutes under writes on one machine; machine losses with mirrors |
| `acb950d` | Each report alone, DuckDB's rate, CSV load, key access, other workloads; 8, 16 and 32 nodes; think time; 200 commits a second |
| `fa3b360`, or the same change before a rebase | 300 and 1,000 sessions; 64 machines and their answers; TPC queries; 64 and 256 nodes on one machine; the fault run of 8 minutes with mirrors |

## From 31,000 to 55,000 reports an hour on 64 machines

Single runs of 30 to 60 s; runs of one build differ by up to 20%, so only the last step is certain.

| Step | Reports per hour |
|---|---|
| First run, 12 queries admitted | 31,100 |
| 32 queries admitted | 43,300 and 36,100 |
| Freed memory is kept, and batches are bit-packed (together) | 38,200 and 45,700 |
| Key bounds and cached filters across exchanges, early aggregation, the cost of a stream, distinct counts (together) | 54,000 to 58,500 |

- Page faults and zeroing were 14% of a node's time before freed memory was kept, and all kernel time
  of the executor was 6% of the busy time afterwards. The rate did not move beyond the noise, because
  the profiled node was not the slowest.
- Wrong guess: that bytes between nodes were the whole gap. The seven reports that exchange nothing
  reached only 109,000 an hour by themselves, with the slowest machines saturated and others 40% idle.
- Not tried: sending work to a slow node's mirror, and caching whole broadcast dimensions.

## One mismatch

One `throughput` run with 300 sessions on both sides reported 1 of 900 answers as different, and did
not print which. The same 900 queries were then run with 300 sessions against each system's own answers
from 4 sessions. pg_mpp differed in 0 of 7,200. DuckDB 1.5.1 differed from itself in 2 of 2,700; the
one that was inspected was a `claim_exposure` total that was 106.71 too low. That makes DuckDB the
likely source, but does not prove it for the original run. Comparisons with DuckDB since then use at
most 8 sessions on its side.

On 16 cores, `claim_exposure` then differed in every `latency` run. A sum computed in Python from the
raw rows, and PostgreSQL's own executor, both gave pg_mpp's total. In 30 executions of one instance,
pg_mpp was wrong 0 times, DuckDB with 32 threads 16 times, and DuckDB without its `join_filter_pushdown`
optimizer 0 times.

## Random queries

`python -m random_sql --seeds 200 --queries-per-seed 500` on `acb950d`, 3 nodes: 100,000 queries, 50,503
of them with rows, no difference. An earlier run had found a wrong answer in the optimizer: after a left
join with two equalities on one right column, both left columns were taken as the hash key.

## The second round of measurements

docs/performance.md names its builds. What the table there does not show:

- Runs of 25 to 45 s on 64 machines gave 90,000 to 103,000 reports an hour, and a think-time p99 of 0.79
  to 1.03 s. The first long runs of the final build then gave 81,000 to 88,000. The first guess was that
  short runs count a mix with too few heavy reports. The per-node CPU showed one machine at 61% executor
  time and 15% steal against a median of 33% and 2%; twenty minutes later the same cluster gave 96,000 to
  100,000. Three other test clusters ran during the slow period, possibly on the same hosts.
- On one 8-core machine, alternately, direct connections and the other changes for short transactions
  gave 1.17x for transfers and 1.03x to 1.05x for lookups over the build before them. The shares of plain
  PostgreSQL's rate are lower than on the first page (23% and 30% against 25% and 34%) because the machine
  was another one.

### A regression that only 16 threads showed

All tuning had used one executor thread per node. One node with 16 threads had fallen to 0.45x of the
earlier build. Reports per hour with 8 sessions, relative to that build, alternately:

| Step, each on top of the previous | Ratio | Cause |
|---|---|---|
| Before | 0.46, 0.43 | |
| A full thread cache evicts half of all size classes | 0.75, 0.68, 0.72 | Partitioned aggregation filled the cache with one class, so every allocation took the shared lock |
| `try_lock` and a fresh block on contention | 0.73, 0.75, 0.76 | No gain, and more page faults; dropped |
| No lock during `mincore` | 0.76, 0.72, 0.73 | `brand_history` alone 19 to 12 ms; no gain in throughput |
| Results are joined before they are split for merging | 1.03, 1.09, 1.17 | 16 writers x 64 x 32 partitions made batches of about 35 rows |
