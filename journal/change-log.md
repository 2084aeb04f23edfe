# The change log

## The problem

73% of the main job's reports read a small view, and each asked all nodes for the same pending rows. Such a report cost the
cluster 8, 46 and 74 core-ms on 8, 32 and 64 nodes, and the dispatcher's two threads limited 64 nodes to about 1,000 a second.
Each report also fetched the old versions of corrected rows from the fact table's cold segments, so 4,000 scattered updates stopped
a node whose data exceeded its memory.

## Options

These were measured with a prototype before the design was chosen, in core-ms on 8, 32 and 64 nodes.

| Option | Cost | Verdict |
|---|---|---|
| Replicated view rows alone | 7.3; 59; 70 per report | The change scan still asks all nodes |
| A log that the coordinator pulls from all nodes | 1.6; 7.8; 25 per pull, up to 200 times a second | Readers wait for the slowest node |
| The log as a replicated table | 28; 106; 64 per commit | Every commit flushes on every node |
| Replicated views, and rows in the votes | 4.0; 4.9; 4.1 per report | Built |

## Where the build differs from that design

- **The nodes know no snapshots.** The design had the dispatcher stream the log, with outcomes and trim snapshots, and the node
  evaluate visibility. Here the session names the exact entries and their row count, and a node is a cache of immutable entries. Four
  of the twelve rules of the first model disappeared, and the dispatcher did not change. The session walks the pending entries for each
  query instead.
- **A horizon replaces the trim snapshot.** It is compared with the lowest transaction that finished between the base and the reader. A
  comparison with the base's `xmin`, as for write horizons, would have disabled the log during any long transaction.
- **Readers subscribe.** A commit looks up a storage id in shared memory, and reads no catalog. Writers of other tables pay one lookup.
- **Readers aggregate a bulk change, not the writer.** Twelve advances took 9.4 CPU seconds after an `UPDATE` of 1.7 s. Doing the small
  views' part of that before the commit would have slowed such writers far beyond 20%.
- **Only a plan that the optimizer has chosen triggers that aggregation.** Otherwise a selective query on the tables would wait for the groups of a
  load of billions of rows.
- **A view is replicated after its build, by a copy.** Starting replicated would compute each large view twice. An advance of a replicated view stops
  at twice the limit, and distributes it first, so that a first load into an empty table cannot fill every disk.

## Wrong guesses

- A limit of 2 million rows seemed generous. At 4 million shipments, two of the seven small views already exceeded it, and `ledger_days` is
  bounded only by 8.8 million keys. The limit is 10 million.
- With a replicated view beside a child on another node, the planner gathered all 115,000 stored rows of `trial_balance` on the coordinator.
  An append now moves its smaller children to the largest one.

## Measurements

All clusters were processes on one machine, with mirrors, TLS and one executor thread per node.

**The cost of a small report.** Four sessions ran the seven reports from small views beside the main job's default writes, on 500,000
shipments with `mpp.force_view_rewrite`. The net cost is the whole cluster's CPU time, less that of an interval with only the writes and
maintenance. The machine had 32 otherwise idle cores, and the two commits alternated three times, for 8 s each. All 3,592 compared reports
equalled the base tables in the same snapshot.

| | 8 nodes, before | After | 64 nodes, before | After |
|---|---|---|---|---|
| **Core-ms per report** | 8.0; 7.1; 7.2 | **2.7; 2.6; 3.1** | 53; 52; 52 | **3.7; 3.4; 3.5** |
| Of those, the session (median) | 1.6 | 1.3 | 3.0 | 1.5 |
| The dispatcher | 0.54 | 0.20 | 3.3 | 0.23 |
| All nodes | 5.0 | 1.2 | 46 | 1.8 |
| The coordinator's kB per report | 36 | 7.7 | 302 | 16 |
| Writes, maintenance and idle work, core-ms a second | 288; 272; 258 | 323; 249; 325 | 2,036; 1,566; 1,647 | 1,271; 1,366; 1,286 |

The growth from 8 to 64 nodes fell from 6.6 to 7.2 times to between 1.15 and 1.38 times. The log, the replication and the shared joins were not
measured separately; the prototype's figures above show that neither of the first two suffices alone.

**The cost to writers.** Four nodes had the benchmark's copies and views, with `mpp.change_log_size` at 0 and at 32 MB, on a busy machine. The
figures are the cluster's core-ms per statement in three alternating rounds. Only the `DELETE` differs beyond the noise, because it
did not read those rows before.

| Statement | Without the log | With it |
|---|---|---|
| A two-row correction | 5.2; 5.8; 6.1 | 5.6; 5.2; 4.3 |
| `COPY` of 1,000 rows | 19; 20; 26 | 21; 19; 34 |
| `UPDATE` of about 12,000 scattered rows | 93; 99; 184 | 96; 103; 236 |
| `DELETE` of about 1,200 scattered rows | 19; 32; 67 | 38; 53; 56 |

## What stands in the way

- **The session** takes 1.3 to 1.5 ms. Its profile is flat: parsing 9%, the planner hook 12%, the lookup of views 12%, matching 15%, other optimization
  and binding 15%, and the run 19%. Only a cache of plans across literals can halve that. On the nodes, the log's own code has under 5% of the time.
- **A view that joins two distributed tables** still asks all nodes once per commit. At 200 commits a second that is once per report, as before. The extension of its groups
  should ask only the nodes of the changed keys.
- **Groups have at most 262,144 rows.** A correction that is scattered over a larger part of a view leaves each report with its own change scan until the advance.
- **Not measured:** a node whose data exceeds its memory, the p99 during a large correction, and the merges of replicated views at 1 TB, which the leader of the replicated shard sends to every node.
