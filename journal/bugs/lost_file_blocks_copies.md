# One unrepairable file keeps all tables of its shard at one copy (open)

**Found by.** The independent test of client histories under faults.

**Symptom.** A machine was replaced, and a file was damaged on the only other replica. Every copy of that shard failed
until the file's table was dropped, so its other tables and all new commits had one copy.

**Cause.** A replica is complete or absent, and a copy fails if no replica has the rows of one of its files.

**Fix.** Open. The error now names the table's storage id, so that an operator can truncate or drop it.

Copying a record without its file was considered. The new replica would be damaged from the start, so the
controller would remove and copy it forever, unless the layout could tell unrepairable damage from other damage. Skipping
the segment would silently lose its rows, which a stale replica on a stopped node may still have.

**Test.** `test_lost_file_leaves_other_tables_their_second_copy` in `tests/test_replica_durability.py` is expected to fail.
