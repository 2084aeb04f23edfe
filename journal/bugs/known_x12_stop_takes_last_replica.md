# A planned stop took the last synchronized replica of a shard

**Found by.** The manual admitted it; the independent test of the data nodes reproduced it.

**Symptom.** Beside a stale replica, `mppctl stop --node` printed a warning and exited with 0, and
reads then failed with 08006.

**Cause.** The handover only warned when its time was up.

**Fix.** `stop --node` fails at once if no other running node holds or is getting one of its shards,
and after the handover's timeout if that replica is still not synchronized. A stop of a whole host
is not refused, because it is also how a cluster is shut down.

**Test.** `test_stop_refuses_to_take_the_last_replica` in `tests/replication/test_planned_changes.py`.
