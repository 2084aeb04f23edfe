# One unrepairable file kept all tables of its shard at one copy

**Found by.** The independent test of client histories under faults.

**Symptom.** A machine was replaced, and a file was damaged on the only other replica. Every copy of that shard failed
until the file's table was dropped, so its other tables and all new commits had one copy.

**Cause.** A replica is complete or absent, and a copy fails if no replica has the rows of one of its files.

**Fix.** A copy for a shard that lacks replicas takes the damaged file as it is, once the source has confirmed the
damage and all repair sources have answered. Reads verify their bytes, so the same statements fail on both replicas.
A marker file tells the controller that another copy would not help, so it keeps that replica until a healthy one or
a new repair source appears.

Rejected designs:

- Skipping the segment would silently lose its rows, which a stopped node may still have.
- With a marker only in memory, both replicas would seem healthy after a restart, and the last intact file would be
  dropped with its obsolete replica.
- Dropping the target's old replica as usual would lose those of the rows that it has. Its overlapping segments are salvaged.

**Tests.** `test_lost_file_leaves_other_tables_their_second_copy`,
`test_returning_node_repairs_a_file_that_was_copied_damaged` and `test_stale_rows_of_a_lost_file_outlast_their_replica`
in `tests/replication/test_replica_durability.py`.
