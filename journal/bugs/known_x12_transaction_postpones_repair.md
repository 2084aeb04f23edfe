# An open writing transaction keeps a returned node from leading its shards (open)

**Found by.** The manual admitted it; the independent test of the data nodes measured it.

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

**Still open.** The leaderships move only when the transaction ends, which
`idle_in_transaction_session_timeout` bounds. Moving them earlier would take a transfer of open
transactions between replicas.

**Test.** `tests/replication/test_postponed_changes.py`. `test_returned_node_regains_its_leaderships_beside_an_open_writer` in
`tests/replication/test_planned_changes.py` is expected to fail.
