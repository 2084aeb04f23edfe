# A coordinator with one paused worker was never replaced

- **Found by:** The review of the fixes for old disks.
- **Symptom:** With only the dispatcher paused, all work on distributed tables failed. With only the
  succession worker paused, all queries did. The standby stayed a standby in both cases.
- **Cause:** A WAL sender answers the standby with the last published status, in which the nodes were up.
- **Fix:** A dispatcher without a heartbeat for `mpp.peer_timeout` counts as having lost all nodes. A
  coordinator whose status is 10 s old gives its standby none. Both lead to the ordinary election.
- **Remainder:** The independent test of the core paused only the postmaster, so that no client could connect. Its state
  in `/proc` now suspends the dispatcher's heartbeat. A periodic new connection of the standby was rejected: it also
  fails for reasons that must not replace a coordinator, such as a lock on `pg_authid`.
- **Sessions:** The replaced server's sessions got only 08006, but stayed open while its postmaster was paused
  (`known_paused_postmaster`). The succession worker now terminates them itself, at no cost.
- **Test:** `tests/standby/test_paused_workers.py`.
