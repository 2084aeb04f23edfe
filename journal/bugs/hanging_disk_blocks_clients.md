# Clients waited without a limit for a hanging disk of the coordinator

**Found by** the review of the documented limits

**Symptom.** A statement that wrote to a frozen tablespace never returned, although the server answered other clients.

**Cause.** The session is in an uninterruptible system call, where no signal or timeout reaches it. Only it has the client's socket.

**Fix.** The dispatcher samples all processes once per `mpp.peer_timeout`. One hangs if it stays in the kernel's state D without using processor time
for 24 samples. The dispatcher then gets the session's socket with `pidfd_getfd`, and shuts it down. It does the same for the sessions that have waited that long for a
lightweight lock or another process's I/O without running. A first version counted their samples with the same wait event, and the independent test of this fix showed that it
disconnected busy committers. Wait events alone do not show a hang: the creation of a file has none, and a long scan is nearly always in one.

Two options were not built. A watchdog thread in each session needs no special system call, but doubles the server's tasks. A promotion would serve new clients, but
not the blocked ones, and one unused tablespace should not replace a coordinator.

**Test.** The two tests of a hanging tablespace in `tests/standby/test_blocked_sessions.py`.

**Cost.** The client loses its connection, and cannot know the outcome of a commit. Under Yama, each session lets the server's other processes trace it.
The wait goes on where the kernel refuses the call. So does that of a session which handles signals while it waits for a lock.
