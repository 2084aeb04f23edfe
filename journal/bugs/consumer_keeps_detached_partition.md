# A snapshot had other partitions than the reads that used it

**Found by.** The follow-up of earlier tests' leads. Cases: `consumer_keeps_detached_partition`, `exported_snapshot_repeats_partition`.

**Symptom.** A consumer kept the rows of a partition that was attached, and whose detachment began, during one round. A read through an
exported snapshot had a partition that the feed then repeated.

**Cause.** `mpp.create_snapshot` compared its links only with the latest ones, and only for the tables that its own session had locked.

**Fix.** It examines every version of `pg_inherits` since its snapshot, which that snapshot keeps from being pruned. It considers each table
that the transaction has read, and all tables if the snapshot is exported or imported. A read that follows the creation makes the same
check. Both raise 40001.

**Test.** `tests/transactions/test_past_tables.py`: `snapshot_fails_after_a_read_of_a_partition_that_is_being_detached`,
`snapshot_fails_after_a_read_in_a_savepoint`, `shared_snapshot_has_one_list_of_partitions`.

**Cost.** With an exported snapshot, a change of any table's partitions fails the creation.
