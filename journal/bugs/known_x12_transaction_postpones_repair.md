# An open writing transaction keeps a returned node from leading its shards (open)

**Found by.** The manual admitted it; the independent test of the data nodes measured it.

**Symptom.** With one idle transaction that had written every shard, a returned node led none of its
shards after 60 s, and each attempt stalled new writers for up to 4 s. Its replicas were complete,
so no copy was missing.

**Cause.** A transaction's uncommitted rows and row locks exist only on the leader. Changing the
leader would fail the transaction, which a rebalance must not do.

**Fix.** None. It would take a transfer of open transactions between replicas. The leaderships move
when the transaction ends; `idle_in_transaction_session_timeout` bounds that.

**Test.** `test_returned_node_regains_its_leaderships_beside_an_open_writer` in
`tests/test_planned_changes.py` is expected to fail.
