# Views on many nodes, changed dimensions, and partitions

All figures are from one shared machine of 32 cores, with a load average of 20 to 110. They are CPU times of the data nodes.

## Many nodes

32 one-thread nodes, 30 million shipments, and the 3 copies and 8 views of `bench/jarrow`. Nothing failed. The builds took 188 s,
or 6 µs a row. With the main job's writes and no reports, 30 s cost 54 s with maintenance and 14 s without; one run each.
The profile was flat, and half of it in the kernel: an advance that writes costs each node about 10 ms, whatever its rows.

| Cause | Change |
|---|---|
| 4,000 pending rows started an advance, on any number of nodes. Readers share those rows among the nodes, but each node pays for the advance | The threshold is 1,000 rows per node. So is that of a fold |
| One count query per source, 19 a round, and a test of each unchanged source in the plan | One count query per object; unchanged sources have no term |
| A change scan was estimated at 1% of its table, and never broadcast. For billions of rows, that repartitions the joined table | The counts replace the estimate |
| A bulk update of a copy that is sorted by another column reads all its row groups, while the views wait | The builder runs such an advance |

With the other changes in place, 20 s of writes cost 23.4, 24.5 and 26.1 s at the old threshold, and 15.5, 14.3 and 16.0 s at the
new one, alternately; 11.1 s without maintenance. The last two causes were found by reading, and their gain at that size was not measured.
One transaction for all due objects would share the counts and the commit. It was not built: one slow or failing object would delay the others.

## A changed dimension

| Option | Result |
|---|---|
| Add the copy's signed changes to the view's algebra | Not built. It needs products of signs, and a choice without costs |
| Rely on the join filter | The planner cannot know its keys, so it selects no node and no lookup |
| List the changed keys, and let the optimizer choose a copy for scans at the new base | Chosen. The largest source is first in the order of the terms, so that it is never read at the old base, which a copy may have passed |

Milliseconds of an advance after an update of two customers; 50 million shipments on 2 nodes. The versions were not alternated.

| View | Before, two runs | After, five runs |
|---|---|---|
| Its columns are in a copy by customer | 49, 183 | 9 to 14 |
| One column is not; 800 rows match, too many for a lookup | 57, 87 | 59 to 84, and 658 with a cold cache |

Wrong guess: that the cost model would work unchanged at a past snapshot. It drops the unique keys there, so it preferred a scan of
a copy (63 to 69 ms) to two key lookups (9 ms). `TableInfo::past_keys` keeps them for costs.

Before the advance, the first view's query took 69 to 223 ms on the tables, against 54 to 81 ms without rewriting and 2 to 6 ms from the
view. Its restart therefore requests an advance, which otherwise came up to 10 s later.

## Partitions

| Option | Result |
|---|---|
| A worker subtracts a detached partition | Not built. The table is usually dropped at once, and the view is unusable meanwhile |
| Readers add a term for it | Not built. Each query would scan a month |
| The statement adds or subtracts the partition's rows in the base | Chosen. The base stays, so the partition's later changes remain ordinary ones |

Each use still compares the partitions with the state row, so a statement that is missed costs a build, and no wrong answer.
On 32 nodes, with 18 million rows in 36 partitions, a copy and a view took 403 ms of wall time to build. Three detachments took
55 to 80 ms each, and three attachments 67 to 75 ms.

- An attachment between the catalog's check and the binding of a view's rows raised 72000 to the client. The query is now
  optimized again, without derived tables.
- Subtraction precedes the statement, and so its exclusive locks.
- `ATTACH` validates only current rows. The base may see rows that were deleted to make it succeed, whose identities then occur twice in
  a copy. An advance precedes the statement, and a remaining duplicate causes a build.
- At `REPEATABLE READ`, the transaction would see its own correction beside the stored rows of an earlier base.
- `DROP TABLE a, b` first subtracted one table at a time. The second step then found the copy unusable.

## Memory limits of a difference

A sender bounded a copy's difference by its own `mpp.memory_limit`, so a smaller receiver could raise 54M05 after other nodes had
returned rows. That order could not be provoked in a test. The plan now carries the lowest limit, and the senders apply it.
