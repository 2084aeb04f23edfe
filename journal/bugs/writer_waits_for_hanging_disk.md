# A writer waited 30 s for a leader whose disk hung, although another had taken over

**Found by.** The independent test of client histories under faults, with a frozen file system.

**Symptom.** The node's replicas were removed after 5 s. An `INSERT ... SELECT` or `UPDATE` that was writing
a file there kept its locks for 30 s, and then failed with 08006.

**Cause.** The node still sent heartbeats, so it stayed connected for six times `mpp.peer_timeout`. Only
a vote and a new request check the leader epoch; a running plan does not.

**Fix.** A session that waits for the nodes checks the leaders of its written shards in each new map, and
fails with 40001 if one has changed. It could not have committed.

The first fix disconnected the node as soon as the map omitted it. The review showed that a stall of 9 s then
failed the cursors that cannot be repeated, although they needed no disk (`reads_fail_in_short_disk_hang`).

**Test.** `tests/storage/test_hanging_disks.py`. `test_hanging_disk_fails_a_writer_but_no_cursor` fails if that disconnection returns.
