# A coordinator's disk that lacked only a shard map was accepted

Found by the independent test of replication. Cases: `old_coordinator_disk_loses_split_shards`, `old_coordinator_disk_lists_stale_replica`.

**Symptom.** With a volume snapshot from within a resize, the map named shards that the nodes had dropped. With one from before a repair,
the repair was repeated with the same replica ids, and stale replicas counted as synchronized.

**Cause.** The nodes stored a layout's WAL position only if the set of nodes changed. Without a later commit, none could object.

**Fix.** Half of the nodes store the position of every layout before it is published. A replica id is published before its build, so an
accepted disk never assigns one twice.

**Test.** `tests/replication/test_old_layouts.py`.

**Cost.** Each change of the map, such as a failover or a step of a resize, waits for one flush of half of the nodes.
