# With mirrors, a cut link beside a slow node failed statements and stalled VACUUM

- **Found by:** The independent test of the fixes for cut links.
- **Symptom:** Statements that repartition failed with 08006 for as long as both faults lasted:
  - With two nodes, one of which was avoided as slow before their link was cut, writes failed. `VACUUM` took 23.5 s instead of 0.2 s, which was a regression from 0.3.0.
  - When a slow node had been evicted, and the link between two other nodes was then cut, joins and writes failed.
- **Cause:** The node that was cut off kept its leaderships. In the first case its avoidance reason stayed "slow network", so the controller did not treat it as partitioned.
  In the second, the only follower of one of its shards was on the evicted node. `are_shards_disconnected()` saw a connected replica of each shard, but plans used the leaders.
  `VACUUM` tested the avoidance reason too, and waited for an adoption of merges across the link.
- **Fix:** The shards also count as disconnected while a leader is cut off and has another avoidance reason, or all replicas of its shard are avoided. Statements then take
  the [fallbacks through the coordinator](two_cut_links_fail_statements.md). `VACUUM` skips the adoption while a node with a replica is cut off. The controller is unchanged.
- **Tests:** `tests/replication/test_cut_link_beside_slow_node.py`.
- **Cost:** In that state, queries that repartition run on the coordinator too, even if the connected nodes have every shard.
