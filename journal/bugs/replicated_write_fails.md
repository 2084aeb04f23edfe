# A write to a replicated table failed if it read a shard whose leader was lost

**Found by.** The history check.

**Symptom.** `INSERT INTO replicated SELECT ... FROM hashed` failed with 08006 between the loss of a
node and its removal.

**Cause.** A plan that writes reads on the leaders and is never repeated, but waited for a failover
only of the shards that it writes.

**Fix.** `assign_plan_to_leaders` also waits for the failover of the shards that the plan reads.

**Test.** `test_write_to_a_replicated_table_waits_for_the_failover_of_its_source` in
`tests/replication/test_planned_changes.py`.
