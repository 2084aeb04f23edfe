# A leader that could not create segment files was never replaced

**Found by.** A lead of the independent test of client histories under faults.

**Symptom.** With a read-only or missing `mpp_segments`, every large write to the node's shards failed,
although their followers were healthy.

**Cause.** A node reported only damage of existing files. With a missing directory, it reported nothing.

**Fix.** After a failed write, each report of the node includes a trial write. While that fails, the node
counts as unusable, so its leaderships move and it gets no copies. A full disk does not count.

**Test.** `test_leader_that_cannot_create_files_is_replaced` in `tests/replication/test_replica_durability.py`.
