# After a restore, replicas that did not exist were shown as synchronized

**Found by.** The independent test of the operator's tools.

**Symptom.** `mppctl restore` returned with over 20 such replicas, and the first join failed with
40001.

**Cause.** A replica counted as missing only in a report that was requested under the newest map,
and the map kept changing.

**Fix.** A replica that the controller's first map lists is missing if any report lacks it, and
`mpp.shards` then shows it as `stale`. `mppctl` waits for the first report of each node.

**Test.** `ShardControllerTest.RestoredMapShowsNoAbsentReplicaAsSynchronized`.
