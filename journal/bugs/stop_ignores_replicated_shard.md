# `mppctl stop --node` stopped the last copy of the replicated tables

**Found by.** A review of the check for last replicas.

**Symptom.** The other node had caught up in all shards but the replicated one. The stop succeeded with a warning, and
the replicated tables were unavailable until the next start.

**Cause.** The check's query omitted shard -1.

**Fix.** It includes that shard.

**Test.** `test_stop_refuses_the_last_copy_of_the_replicated_tables` in `tests/replication/test_planned_changes.py`.
