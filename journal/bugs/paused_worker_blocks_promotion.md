# A coordinator with one paused worker was never replaced

- **Found by:** The review of the fixes for old disks.
- **Symptom:** With only the dispatcher paused, all work on distributed tables failed. With only the
  succession worker paused, all queries did. The standby stayed a standby in both cases.
- **Cause:** A WAL sender answers the standby with the last published status, in which the nodes were up.
- **Fix:** A dispatcher without a heartbeat for `mpp.peer_timeout` counts as having lost all nodes. A
  coordinator whose status is 10 s old gives its standby none. Both lead to the ordinary election.
- **Test:** `tests/test_paused_workers.py`.
