# A commit never returned if its leader lost the write set in a restart

**Found by.** The history check.

**Symptom.** The link between two data nodes was refused for 1 s. The leader voted, and restarted
within `mpp.failover_delay`. COMMIT waited for ever.

**Cause.** The write set was still queued in the leader. Its follower had seen no connection close,
and the restarted leader does not answer probes for a transaction that it has not sent.

**Fix.** A commit that waits for a follower fails with 08006 once its leader's connection has been
lost for `mpp.peer_timeout`.

**Test.** `test_commit_ends_if_its_leader_loses_the_write_set_in_a_restart` in
`tests/replication/test_write_sets.py`.
