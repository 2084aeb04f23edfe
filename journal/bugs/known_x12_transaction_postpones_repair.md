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

**Options that were rejected.** Aborting the transaction would satisfy the case, and break the promise that a rebalance fails no transaction.
Two leaders for the duration would check unique keys and row locks in two places. A transfer of the open transaction needs its load buffers, savepoint
state and locks on the follower, and a new route in an idle session: a new protocol, whose errors would lose updates, against an uneven write load.

**Test.** `tests/replication/test_postponed_changes.py`. `test_returned_node_regains_its_leaderships_beside_an_open_writer` in
`tests/replication/test_planned_changes.py` is expected to fail.
