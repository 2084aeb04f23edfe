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
| Work in a subtransaction, and volunteer as the deadlock victim | Chosen. The rollback releases everything and wakes the waiters through the existing savepoint machinery. The host path then runs in order. |

The attempt checks for a deadlock after 1 ms and then every 20 ms, against the others' 1 s. Another
waiter's one check can still fall into that first millisecond after the cycle closes; it then gets a
deadlock error that PostgreSQL's order might have avoided. The loser of two overlapping bulk
statements has to recheck every row anyway, so the host path costs it little extra.

## Faults that were found

- The binder turns a subquery that it cannot run into a host source. It did that to an inner layer of
  the change query, whose row locator the host cannot evaluate. Such a subquery is now refused.
- The session's row cache could still hold a version as locked and live after the nodes had replaced
  it, so `WHERE CURRENT OF` could have updated it again. An attempt now clears the cache.
- Skipping the key check for the rows that keep their keys was first planned per row. It is wrong if
  the statement also inserts: the old version is already marked and the new one is still in a buffer,
  so an insert of that key passes. The check is skipped only if no row can get a new key.
- The test that waiters for one row are served in order compared with a heap and failed under load.
  A heap's waiters race for the new version, so the test now states the expected order itself.

## Partitions

An INSERT or COPY evaluates the partitions' constraints as one CASE after the exchange, and a sink per
partition takes the rows. The cost is linear in the number of partitions, hence the limit of 256. An
UPDATE, DELETE or MERGE runs one change query per partition, in the host's lock order. That reuses
everything, but evaluates a joined source once per partition.

## Not built

- Identity and `serial` defaults. The key is needed before the exchange, a transform cannot wait for
  the session, and leased blocks would leave gaps that PostgreSQL does not. It needs an operator that
  materializes its input, reports the count and then numbers the rows.
- `ALTER COLUMN ... TYPE`. No hook exposes the host's list of conversions, and the catalog already
  has the new types when the scan starts.
