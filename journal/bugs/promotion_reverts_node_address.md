# A promotion brought back a data node's old address

**Found by.** The independent test of the operator's tools.

**Symptom.** A node's address was changed as documented, which does not restart the standby. After a
later failover, the healthy node was `down`.

**Cause.** The promoted server applied its own `mpp.data_nodes` to the layout. Only a resize recorded
the list that it replaced as outdated.

**Fix.** An edit through `mppctl start` records it too, and keeps the earlier ones.

**Test.** `test_promotion_reverts_node_address`, `ClusterLayoutTest.EditedNodeListOutdatesAllEarlierOnes`.
