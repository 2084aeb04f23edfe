# A rolled-back standby let its replaced coordinator win a new election (open)

- **Found by:** The independent test of the fix of [resumed_coordinator_activates_old_disks](resumed_coordinator_activates_old_disks.md). Release 0.3.0 has the bug.
- **Symptom:** A promoted standby committed, and returned with a disk from before its promotion. The paused coordinator resumed, detached it, and served without that commit.
- **Cause:** The new connection made the coordinator write a new election record, and erase the one that it had lost. No node had voted for the new one.
- **Fix:** The coordinator keeps its records until most data nodes have accepted the restarted standby. The first version wrote one
  while the dispatcher restarted, as its independent test showed.
- **Open:** If a process of the paused coordinator also crashes, `detach-standby` still succeeds, and the commit is lost. The second version did not change that, and the remaining cause is unknown.
- **Test:** `tests/standby/test_suspect_standby_renews_record.py`, whose `backend_crash` case is an expected failure. The second version has had no independent test.
- **Cost:** Until then, an election uses the earlier record.
