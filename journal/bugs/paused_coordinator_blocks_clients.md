# Clients wait without a limit while all processes of the coordinator are paused (open)

**Found by** the review of the documented limits

**Symptom.** A query gets no reply, even after the standby has taken over. The kernel still acknowledges its packets, so keepalives do not end the wait.

**Cause.** Only a running process of that machine can write to the connection or close it.

**Why no fix exists.** Any watchdog of the server is paused with it. The standby and the data nodes are no end of the client's connection. A paused
postmaster or dispatcher, and [a hanging disk](hanging_disk_blocks_clients.md), are handled, because another process still runs. The client needs its own timeout.

**Test.** `test_paused_coordinator_closes_its_connections` in `tests/standby/test_blocked_sessions.py`, with an expected failure.
