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

