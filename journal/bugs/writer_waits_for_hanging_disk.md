# A writer waited 30 s for a leader whose disk hung, although another had taken over

**Found by.** The independent test of client histories under faults, with a frozen file system.

**Symptom.** The node's replicas were removed after 5 s. An `INSERT ... SELECT` or `UPDATE` that was writing
a file there kept its locks for 30 s, and then failed with 08006.

**Cause.** The node still sent heartbeats, so it stayed connected for six times `mpp.peer_timeout`. Only
a vote and a new request check the leader epoch; a running plan does not.

**Fix.** A node whose flush has lasted for `mpp.peer_timeout` is disconnected as soon as the map omits it.
That ends every request and query that waits for it. A read on that node is then repeated as after any
loss of a node, even if it needed no disk.

**Test.** `tests/test_hanging_disks.py`.
