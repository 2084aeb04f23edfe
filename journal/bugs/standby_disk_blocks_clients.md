# Clients of the standby waited without a limit for its hanging disk

**Found by** the review of the documented limits

**Symptom.** A sort on the standby that spilled to a frozen file system never returned.

**Cause.** [The watchdog](hanging_disk_blocks_clients.md) ran in the dispatcher, and a standby has none.

**Fix.** A standby's succession worker runs the same watchdog in a thread of its own, because its main thread writes to the disk.

**Test.** `test_hanging_disk_of_the_standby_closes_the_connection_that_it_blocks` in `tests/standby/test_blocked_sessions.py`.

**Cost.** One thread, which samples the processes once per `mpp.peer_timeout`, also after a promotion. The wait goes on where the kernel refuses `pidfd_getfd`
(`test_hanging_disk_closes_a_connection_without_pidfd_getfd`, an expected failure).
