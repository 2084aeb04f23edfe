# Bulk modifications on the data nodes

## Problem

UPDATE, DELETE, MERGE and upserts ran in the host's ModifyTable (`row-locks.md`). Every changed row
crossed the coordinator three times (scan, lock and fetch, write) and was converted to datums and back
in one process, and the nodes were visited one after the other. That costs about 3 µs per row
whatever the number of nodes. The outcomes under concurrency had to stay PostgreSQL's.

## One form for four statements

Each statement becomes a join with the target and a list of conditional actions, which is what MERGE
is already. An upsert is a left join on the arbiter key. From that list the planner hook builds an
ordinary SELECT, so join order, exchanges, decorrelation, row security and host sources come for free.

| Option for upserts | Result |
|---|---|
| A key lookup and the SET expressions inside a node operator | Not built. It avoids the scan of the target, but is a second implementation of actions, generated columns and RETURNING. |
| A join at the snapshot | Chosen. Keys that the snapshot does not see, and repeated keys, surface as duplicates and send the statement to the host. Small sources keep the host's lookups. |

DO NOTHING is often used to remove duplicates, which would always end on the host. If the source has
no order, a DISTINCT ON over the key runs first. It prefers a row that violates a constraint, because
PostgreSQL checks the rows that it then skips.

## Contended rows

| Option | Result |
|---|---|
| Recheck on the nodes | Rejected. PostgreSQL rechecks against the one source row that matched, and which subqueries count as joins is the host planner's decision. A copy of those rules would drift. |
| Roll back on any conflict and use the host path | Rejected as the only rule: one point correction would cost a bulk correction its whole gain. It remains for sources that a second evaluation could change. |
| Report the row locators, and run the host's plan for those | Chosen. The target's scan and the source's reduction get the locators as a filter, so a test with two contended rows sees at most two rows in any gather. |

## Deadlocks

`row-locks.md` chose one global lock order, because two statements that lock on all nodes at once each
win somewhere and then deadlock, which they do not on a heap. The claim locks in no order, so the
problem is back, also against small statements on the host path.

| Option | Result |
|---|---|
| Serialize the claims per table | An hour-long update would block a short one on other rows, and small statements would still deadlock. |
| Release the locks beyond the first conflict | A waiter sleeps on our transaction id, so nothing would wake it. |
| Poll the conflicting rows instead of waiting | Invisible to `pg_locks`, and it starves on a hot row. |
| Work in a subtransaction, and volunteer as the deadlock victim | Chosen first, and replaced (below). The rollback releases everything and wakes the waiters through the existing savepoint machinery. The host path then runs in order. |

The attempt checked for a deadlock after 1 ms and then every 20 ms, against the others' 1 s. We took the
remaining window for one millisecond. It is as long as the scheduler likes, and any waiter that checks in
it gets the error, even one that is only queued behind the cycle. Four sessions that update a whole table
hit it under the address sanitizer.

| Option | Result |
|---|---|
| Ordinary waiters catch the error and wait again if an attempt is in the cycle | Rejected. The cycle's members are known only from the error's text, and a wait for an advisory lock or a heap row is not ours to catch. |
| Only poll, with our own search for cycles | Rejected. A long wait would be missing from `pg_locks`. |
| Poll briefly, then use the host path | Rejected. One open transaction would make a bulk statement up to 100 times slower. |
| Poll briefly, roll back, lock the contended rows in order, and run on the nodes again | Chosen. No cycle through an unordered lock ever exists in the lock manager. |

The poll lasts as long as the plan ran, since that is the price of a repetition. A long wait now costs the
nodes' work twice. `row-locks.md` has the other causes that were found, and the stress test's figures.

## Measurements

`python -m bench modifications TARGET --rows 10000000`, on 8 cores of a busy machine with the data in
`/dev/shm`: 4 nodes, or one PostgreSQL with 2 GB of buffers, or DuckDB. Each statement is rolled back,
so no commit is included. The targets ran one after the other. The host path
(`mpp.bulk_modification_rows = -1`) and PostgreSQL ran once; the other columns give the range of three
runs. PostgreSQL has no index on the filtered columns. Milliseconds:

| Statement | Rows | Host path | Nodes | PostgreSQL | DuckDB |
|---|---|---|---|---|---|
| Update by key (host path in both) | 1 | 2.6 | 0.6 to 2.4 | 1.2 | 1.4 to 3.2 |
| Update | 100 | 8.2 | 3.1 to 4.6 | 626 | 6.8 to 7.5 |
| Update | 10,000 | 39 | 5.5 to 6.5 | 790 | 32 to 47 |
| Update | 300,000 | 914 | 16 to 21 | 1,838 | 28 to 33 |
| Update | 10,000,000 | 26,759 | 292 to 380 | 38,243 | 42 to 68 |
| Update of the distribution key | 1,000,000 | 2,643 | 54 to 101 | 3,729 | 7,828 to 8,527 |
| UPDATE ... FROM | 1,000,000 | 4,064 | 62 to 76 | 14,898 | 135 to 163 |
| Delete | 5,000,000 | 10,076 | 77 to 79 | 2,332 | 3,721 to 3,847 |
| DELETE ... USING | 1,000,000 | 3,002 | 28 to 30 | 9,147 | 1,286 to 1,369 |
| MERGE, half inserts | 2,000,000 | 23,461 | 144 to 161 | 22,159 | 991 to 1,015 |
| Upsert, half inserts | 2,000,000 | 42,464 | 131 to 148 | 10,247 | 1,303 to 1,453 |

A fourth run on the nodes, after a rebuild, was slower for MERGE and the upsert (203 and 238 ms).
DuckDB wins the whole-table update by 6x, because it changes one column in place and a segment is
rewritten with all five. Closing that gap needs per-column deltas, which every scan would pay for.

The main job's bulk correction (10 million shipments, 4 nodes, 24,347 rows) took 105 to 107 ms on the
host path and 6.3 to 8.8 ms on the nodes, in three alternating runs. With 10 of them a second beside
the point corrections for 15 s, the totals reconciled and no attempt met a deadlock.

The threshold comes from the mean of 40 executions in a loop, twice each:

| Statement | Host path | Nodes |
|---|---|---|
| Update of 1 row by a scan | 1.5, 1.6 | 2.0, 2.4 |
| Update of 10 rows | 2.4, 2.5 | 2.4, 2.4 |
| Update of 100 rows | 2.7, 2.9 | 2.2, 2.4 |
| Update from 2 rows of VALUES | 2.4, 2.7 | 3.1, 3.1 |
| Upsert of 100 rows | 4.8, 5.4 | 4.6, 4.7 |
| Upsert of 1,000 scattered rows | 10.7, 11.0 | 5.5, 5.7 |

The paths meet at about 10 rows. The default is 100, because an attempt also makes every node vote at
the commit. A large statement that is estimated below it stays slow; switching at run time was not built.

## Faults that were found

- The binder turns a subquery that it cannot run into a host source. It did that to an inner layer of
  the change query, whose row locator the host cannot evaluate. Such a subquery is now refused.
- The session's row cache could still hold a version as locked and live after the nodes had replaced
  it, so `WHERE CURRENT OF` could have updated it again. An attempt now clears the cache.
- Skipping the key check for the rows that keep their keys was first planned per row. It is wrong if
  the statement also inserts: the old version is already marked and the new one is still in a buffer,
  so an insert of that key passes. The check is skipped only if no row can get a new key.
- The first node-to-node rewrite left the rows of a round-robin table where they were, so a table that
  was hashed on a skewed key stayed skewed. The exchange now spreads them.
- The test that waiters for one row are served in order compared with a heap and failed under load.
  A heap's waiters race for the new version, so the test now states the expected order itself.

## Partitions

An INSERT or COPY evaluates the partitions' constraints as one CASE after the exchange, and a sink per
partition takes the rows. The cost is linear in the number of partitions, hence the limit of 256. An
UPDATE, DELETE or MERGE runs one change query per partition, in the host's lock order. That reuses
everything, but evaluates a joined source once per partition. With 20 partitions and 10 million rows,
INSERT ... SELECT took 356 ms and a whole-table update 383 ms (one run each, with the commit).

## Not built

- Identity and `serial` defaults. The key is needed before the exchange, a transform cannot wait for
  the session, and leased blocks would leave gaps that PostgreSQL does not. It needs an operator that
  materializes its input, reports the count and then numbers the rows.
- Routing new rows of a MERGE, an upsert or an update of the partition key to partitions.
- A faster host path for an upsert into a table with a stored generated column or two unique keys.
  After a rollback, such a statement takes round trips for each row.
- `ALTER COLUMN ... TYPE`. No hook exposes the host's list of conversions, and the catalog already
  has the new types when the scan starts.
