# An open writing transaction keeps a returned node from leading its shards (open)

**Found by.** The manual admitted it; the independent test of the data nodes measured it (`known_x12_transaction_postpones_repair`).

**Symptom.** With one idle transaction that had written every shard, a returned node led none of its
shards after 60 s, and each attempt stalled new writers for up to 4 s. Its replicas were complete,
so no copy was missing.

**Cause.** A transaction's uncommitted rows and row locks exist only on the leader. Changing the
leader would fail the transaction, which a rebalance must not do.

**Fix.** The stalls are gone. A shard's lock counts the holders that have outlasted the previous attempt,
and a later attempt holds back new writers only from the moment when the last of those ends. Skipping such
attempts instead would never let a change through between two long transactions of one session.
This applies only to leadership transfers. A split, which an operator requests and waits for, still
delays writers at each attempt.

**Still open.** The leaderships move only when the transaction ends, which `idle_in_transaction_session_timeout` bounds. The case requires
that the node leads 4 of 12 shards after 60 s, with the transaction still open. Its last run gave all replicas synchronized, no leadership, and a
longest insert of 0.6 s on a loaded machine. The node serves reads meanwhile, and no statement fails.

**An attempt that failed.** A follower receives an open transaction's large files, but learns of its rows, keys and locks only at the commit.
The attempt therefore let the transaction continue on the former leader, which stays listed:

- A transfer's second attempt ignored the holders of the shard's lock that had outlasted the first.
- Such a transaction kept its routes, and at its commit the former leader sent the write set to all other replicas.
- The former leader no longer aborted its unprepared writers when the new leader's write set committed.
- Each node took row ids from its own blocks, so that the two assigned none twice.

On real servers the case passed, with 4 of 4 leaderships and a longest insert of 0.2 s. But the new leader cannot make a writer wait for what it does not know:

| The open transaction | Another session, after the transfer | Result of both commits |
|---|---|---|
| Inserted 100 keys | Inserted 100 other keys | Correct |
| Inserted 100 keys | Inserted the same keys | 57 duplicates of a primary key |
| Also updated 100 rows | Updated the same rows | 58 rows existed twice |

The second result shows that a shard needs no row locks for this to go wrong; the case itself inserts into a table with a primary key. Two tests of planned stops failed too.
The attempt was undone, and did not reach the seeded simulations.

A check at the commit could only abort one of the two transactions. Limiting the transfer to transactions that have only inserted into tables without
a unique key does not help either: the transaction can still lock a row or check a key, and must do that where its own rows are.

**Options that were rejected.** Aborting the transaction would satisfy the case, and break the promise that a rebalance fails no transaction.
A transfer of the open transaction needs its load buffers, savepoint
state and locks on the follower, and a new route in an idle session: a new protocol, whose errors would lose updates, against an uneven write load. It was not built.

**Test.** `tests/replication/test_postponed_changes.py`. `test_returned_node_regains_its_leaderships_beside_an_open_writer` in
`tests/replication/test_planned_changes.py` is expected to fail.
