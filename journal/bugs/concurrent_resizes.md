# Two resizes stopped nodes that held shards

Found by the independent test of the operator's tools.

**Symptom.** Both commands succeeded, and the stopped nodes had the only copy of 8 shards.

**Cause.** The first command's last step added the nodes again, just before the second stopped them.

**Fix.** A file lock admits one resize per machine. Across machines, each change of the node list is a
compare-and-set, and the list is compared again before a node is stopped. A session lock on the coordinator
would not survive its restart.

**Test.** `tests/replication/test_resize_recovery.py`.
