# detach-standby returned before the coordinator served

- **Found by:** The independent check of changed tests.
- **Symptom:** The first query after a successful `mppctl detach-standby` could fail.
- **Cause:** The command waited for the election, but not for the data nodes' confirmation of the winner's disk.
  `mppctl promote` had the same gap.
- **Fix:** Both wait until the server answers a query of a catalog. If it lacks the nodes for that, they print its
  error and hint as a warning after 15 s, because the election has succeeded and needs no repetition.
- **Test:** `test_old_standby_is_not_elected_with_the_wal_of_an_old_coordinator` in
  `tests/standby/test_old_coordinator_disks.py`, which queries once.
