# A restarted coordinator could not detach its standby beside a lost node

- **Found by:** The independent test of replication. Case: `restart_beside_lost_node_blocks_detachment`.
- **Symptom:** With a standby that answered but opened no stream, and one node down, queries gave 08006 without end.
- **Cause:** The new election record was written before the dispatcher had reached any node. It had no incarnations, so only a unanimous vote could win it.
- **Fix:** Until the dispatcher has tried each node, a new record has the voters of the previous one.
- **Test:** `test_restarted_coordinator_detaches_a_stalled_standby_beside_a_lost_node`.
- **Cost:** None.
