# The baseline, and the first measurements on real machines

## The baseline

The baseline is `35d47a4`, the first commit on which the main job was run on separate machines. With
300 analysts, 80 million shipments and 8 one-core data nodes it was valid: 142,476 reports an hour,
p99 12.4 s, commit p99 84 ms. An earlier build had already reached 3.6x DuckDB alone and 4.6x with 16
sessions on one machine. The README and the architecture page came later, as did the run of the 12
reports on 64 nodes of one machine.

## Which commit gave which figure of docs/performance.md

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
