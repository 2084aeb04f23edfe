# Reports on a node with many cores

Everything was tuned on nodes with one core. On the same 24 cores and rows, release 0.2.1 ran four times as many
reports with three nodes as with one. Profiles showed three causes:

- One mutex guarded all released blocks, and each miss in the full 512 MB arena flushed them under it.
- Each pipeline had a task for every thread, whatever the load. Each task has its own aggregation table, which must
  be partitioned and merged, and each job of a hash table's build reads all hashes.
- Bounds filters existed only below an exchange. `claim_exposure` built on 8 million claims on one node, and on
  986,000 on two.

## Measurements

`bench main-job` on 160 million rows, with the servers on 24 of 32 idle EPYC cores. Each run started the cluster, ran
each report three times, warmed up for 7 s and measured 10 s. The variants took turns. In every run, the totals
reconciled and 12 sampled reports equalled DuckDB's. Such short runs differ by up to 20%.

| Variant | Thousands of reports an hour | Commit p99, ms |
|---|---|---|
| 1 node of 24 threads, 0.2.1 | 131; 173; 155 | 52; 42; 40 |
| Only the task count | 511; 478; 504 | 43; 48; 42 |
| Only the pool's stripes | 584; 500; 577 | 38; 32; 43 |
| Both | 661; 622; 621 | 34; 40; 39 |
| With bounds filters on co-located joins | 802; 841; 797 | 34; 32; 31 |
| **With the parallel key array** | **872; 975; 807** | 36; 31; 37 |
| The same with mimalloc 3.4.1 instead of the pool | 752; 848; 720 | 35; 31; 33 |
| 3 nodes of 8 threads, 0.2.1 | 609; 677; 663 | 39; 38; 38 |
| 3 nodes of 8 threads, all changes | 770; 796; 742 | 34; 38; 41 |

The executors then use 23 of the 24 cores. Unpacking, filtering and dictionary lookups lead the profile, and no lock
or kernel function is among its first 23 entries.

### One-core nodes

8 nodes with mirrors, the coordinator and the driver shared 8 cores, with 80 million rows. Runs measured 20 s after 10 s of
warmup, with checked answers. Rates are thousands of reports an hour.

| Series | 0.2.1 | 0.3.0 | 0.3.0 with 100 snapshots, created during the warmup |
|---|---|---|---|
| Only 0.3.0 ran on a copy of the directory, which also got twice the writes | 450; 480; 488 | 436; 399; 433 | 428; 411; 425 |
| Both on copies, with equal writes; the first run is a warmup | (457); 443; 503; 464; 407 | (417); 451; 449; 481; 488 | |

The first series looked like a regression of 10%. Profiles of both releases at 40 million rows showed no function whose share had
grown by more than 0.2 points, and the second series did not repeat the gap. Its cause is unknown.

## Options

**Tasks.** A prototype chose the count from the queue length when a pipeline started, so a long pipeline kept few tasks
after the load had ended. Two further options were rejected without a build. Creating all tasks but starting them late
still compiles each task's expressions. Adding tasks only for idle threads leaves one thread to a query that arrives
beside a long one. A pipeline now starts with its query's equal share of the threads, or with all idle ones. It checks
each millisecond for more. It also gains a task for each 200 ms that it has run, so that the weights of `JobQueue`, and
not the task count, decide the share of a long query. A source of unknown size, such as an exchange, starts with one.

**Allocator.** The pool has a stripe for each two cores, with its own lists and part of the arena, and its sizes follow
the thread count. A block of 2 MB or more is taken from another stripe before new pages are mapped. mimalloc, with
its default options, was 11 to 14% slower in each pair. The commit "Allocate batches and hash tables with mimalloc"
keeps that variant; the measured one linked the library by its path, and did not check for a null result.

**Bounds filters.** The join finds the bounds of its probe key before it opens a large build side. A table that the join
cache may accept is still built whole. The first version also exempted tables with duplicate keys, which are never
cached; a test showed that, and the cache now remembers its refusal.

**Key array.** The guess was that a serial build only lacked threads. But `insert_into_array` took 43% of the CPU time
of `claims_by_carrier`: it waited for two dependent loads per row, with a library call for the population count between
them. It now uses the probe's vectorized rank lookup, prefetches, and runs as several jobs with an atomic exchange.
Alone, that report fell from 43 to 47 ms to 33 or 34 ms. The gain in the main job is within the spread of the runs.

**Admission** uses the nodes' mean thread count and lowest memory limit, which their probe replies carry. On one machine
these equal the coordinator's settings, so its gain was not measured.

## What remains

- Alone on the node, only `claim_exposure` became clearly faster: from 235 to 255 ms to 67 or 68 ms. Ranking the keys,
  copying each column, the key filter and the search for bounds are still one job each, and sorts and windows have one reader.
- Under load, a large table that is not cached is built by each query that needs it.
- An aggregate is merged by at most 32 threads, and the queue of a local exchange has four batches for all tasks.
