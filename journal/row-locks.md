# UPDATE, DELETE and row locks

READ COMMITTED must recheck the newest version of a row exactly as PostgreSQL does, with triggers,
constraints and RETURNING. The host's executor does all that, but calls the access method twice per
row. At 1.6 ms per round trip, a correction of 200,000 rows would take 640 s.

## Where the statement runs

This entry describes the host path. Large statements now start on the nodes, and use it for their
contended rows (`bulk-modifications.md`).

| Option | Result |
|---|---|
| On the nodes, rerun after a conflict | Rejected. A rerun is not PostgreSQL's recheck, and a bulk statement starves while point updates keep hitting its rows. |
| In the host, with a plan node that batches | The first design. It needs the planner's cooperation, and EvalPlanQual copies the node. |
| In the host, replacing `ExecProcNode` of the node below ModifyTable | Chosen. No plan changes, and rechecks do not read ahead. |

PostgreSQL's `transactions` regression test found the one visible effect of reading ahead: a volatile
function in `SET` must see the statement's earlier changes (expected 787, 797, 807; got 787 three
times). Plans that call a user's volatile function now run row by row.

## Deadlocks that PostgreSQL does not have

Two whole-table updates on a heap lock rows in the same order. Sent to all nodes at once, each wins on
some node, and they deadlock.

| Option | Result |
|---|---|
| A per-table lock for multi-row statements | Held during a row wait, it blocks statements on disjoint rows. Released during the wait, a third statement takes the free rows and deadlocks with the waiter. |
| Lock everywhere, and release beyond the first conflict | Needs a release message, and others see locks that come and go. |
| Sort by ctid, visit the nodes in order, stop at the first conflict | Chosen. It costs one round trip per node and 8,192 rows, and the sort is about 7% of the session's profile. |

A transfer that holds one row of a bulk statement and wants another is a true deadlock. The host aborts
whoever checks first after the cycle closes, and checks only once per wait. The transfer has usually
had its check by then, so the bulk statement would be the victim. Waiters for a transaction with 1,000
or more row locks therefore repeat the check, and that transaction delays its own. Repeating it for all
waiters was rejected, because it changes the victim of ordinary deadlocks from PostgreSQL's.

Nodes report only the holder's top-level id, so `ROLLBACK TO SAVEPOINT` at first woke nobody. Waiters
now wait for the holder's innermost open subtransaction, which it publishes in shared memory, and then ask
the node again. Polling the node instead would restart the deadlock timer with every attempt.

## Three more causes of such deadlocks

A whole-table update deadlocked once in CI. `bulk-modifications.md` has that cause. Stating the rule that
should have held (wait only for a row that follows all that the statement holds) showed three other breaches.

| Cause | Fix |
|---|---|
| The order was by ctid, but an update gives a row a new one, so two snapshots disagree on it. | Sort by origin. The scan does not return it, so the session reads it, in one more round trip per 8,192 rows. |
| `FOR UPDATE`, MERGE and small upserts locked in the order in which the nodes' batches arrived. | Sort as well, if the plan's driving scan has no order. |
| A waiter could act on a conflict with a subtransaction that was already rolled back. Of two mechanisms for savepoints, the first to run lacked that check, and a repeated request could overtake the rollback's notification. | One mechanism remains, and the waiter forwards the rollback. Found by reading, not reproduced. |

The stress test ran six sessions for 15 s on 300 rows with `mpp.order_by` on the updated column, with
`deadlock_timeout` at 5 ms, while a random session was stopped for up to 20 ms at a time. One run each, on a
busy machine; deadlocks of all statements:

| Statements | Before, 3 nodes | Before, 17 nodes | After, 3 nodes | After, 17 nodes |
|---|---|---|---|---|
| UPDATE | 93 of 210 | 17 of 95 | 0 of 120 | 0 of 55 |
| MERGE | 253 of 284 | 161 of 172 | 0 of 108 | 0 of 51 |
| Upsert | 29 of 483 | 31 of 122 | 0 of 391 | 0 of 111 |
| `FOR UPDATE` and UPDATE | 542 of 684 | 143 of 200 | 0 of 200 | 0 of 98 |
| All of them, DELETE and partial updates | 247 of 480 | 66 of 159 | 0 of 212 | 0 of 90 |

A MERGE must not lock a row that no clause changes, so below 1,000 rows it locked row by row, and above
it locked all. The session now evaluates the conditions ahead and locks exactly the changed rows, in batches.

The stress test's throughput showed one more cliff. The lock of a row that was updated in the meantime returned
only the new version, and PostgreSQL then fetched the old one row by row. Those are now read in batches too.

Milliseconds on the host path, with 3 nodes on 8 cores and the data in `/dev/shm`; the range of three
alternating runs:

| Statement | Before | After | Cause |
|---|---|---|---|
| MERGE that matches 900 rows | 324 to 381 | 6.9 to 7.3 | Batched locks |
| MERGE that matches 50,000 rows | 542 to 668 | 197 to 215 | Not profiled |
| Four sessions that update 300 rows ten times each | 6,837 to 7,563 | 323 to 341 | Batched old versions |
| The same on the nodes | 7,800 to 8,037 | 1,311 to 1,363 | The same, less the polling |
| Update of 10 rows | 3.7 to 4.8 | 4.4 to 5.2 | Reading the origins |
| Update of 100,000 rows | 219 to 297 | 336 to 388 | The same, and a wider sort key |
| `FOR UPDATE` of 100,000 rows | 132 to 181 | 271 to 306 | The same, and it did not sort before |

## A lost update

Explicit interleavings all passed, but 12 clients transferring among 12 rows lost about one update in
several thousand. The node searched for a row's newest version only in segments with committed rows, and
read them without its lock. A transaction that committed in that window had deleted the old version,
while its own segment had been skipped, so the row looked deleted. Undecided segments are now searched.

A wider stress run (deletes, key updates, bulk statements, savepoints and DDL, about 4,800 transactions)
raised one "snapshot too old". `ON CONFLICT` finds a version by key, which may be newer than every
snapshot, so cleanup can remove it during the lock wait. Such a request now treats a removed row as
deleted, and the host looks the key up again.

## Round trips

Measured with 3 nodes on 8 cores of a machine that other work kept at a load of 25 to 80, so only large
differences mean anything. The table has 1 million rows of 4 columns.

| Change | Before | After |
|---|---|---|
| Lock by key in one request, and do not wait for a write that keeps its keys (one commit; 7 sequential round trips become 4 per two-row transfer) | 140 transfers/s with 1 client, 1,700 with 32 | 225 and 2,450 (one run each) |
| Foreign key checks use that path, and remember locked keys (5,000 rows, 20 parents) | 1,900 to 2,600 ms | 77 ms |
| Batched `ON CONFLICT DO UPDATE`, 200,000 rows, half of them new | 2 or 3 round trips per row, not timed | 670 to 830 ms |
| Batched `UPDATE`, 200,000 rows | 2 round trips per row, not timed | 580 to 810 ms; 805 ms with 24 columns |

The bulk update's profile is flat: datum conversion is about 20% and the row cache about 15%.

For upserts, buffering the inserts is unsafe: a key that another session takes in the meantime cannot
be turned into an update after RETURNING has run. A conditional table lock per batch would fix that,
but never succeeds beside a steady loader. The batch's free keys are instead inserted first, and the
host is told row by row what happened. That requires one unique key, and no BEFORE trigger or stored
generated column; other tables take the row-by-row path.

The first version left a holder that changed during a lock wait to the row-by-row path. By then the
statement held rows on later nodes, and four concurrent upserts of the same keys deadlocked. A node is
now finished, with repeated lookups, before the next one is touched.
