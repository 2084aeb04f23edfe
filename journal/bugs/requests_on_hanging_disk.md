# Requests waited 30 s for a removed node whose disk hung

**Found by.** The independent test of client histories under faults, with a frozen file system.

**Cause.** Since the fix of `reads_fail_in_short_disk_hang`, such a node stays connected. Only a change of a written
shard's leader ended a wait for it, and `VACUUM` writes no shard. Neither does the lookup that precedes the
locks of `FOR UPDATE`, which waited if writers occupied all the node's threads for requests.

**Fix.** `VACUUM` skips a node that the map no longer lists. It has sent the same request to the other replicas.
Any other request fails with 08006 once it has waited for a second, and the node is unlisted and still not flushing.
Running queries, and so cursors, are not affected.

**Test.** `test_vacuum_does_not_wait_for_a_removed_node` and `test_request_does_not_wait_for_a_removed_node` in
`tests/storage/test_hanging_disks.py`.
