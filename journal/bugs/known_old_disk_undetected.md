# An old disk that lacked only the last commits passed all checks

- **Found by:** The review of the documented limits.
- **Symptom:** The resolver aborted an acknowledged commit, or a standby without it was elected
  (`known_old_disk_wins_election`).
- **Cause:** The nodes stored a commit's position only in the next round, so the disks equalled
  those after a crash before the decision.
- **Fix:** Half of the nodes, or with a standby more than half, flush the position before the
  acknowledgement. Each synchronous commit, also of heap tables, costs one more round trip and
  flush.
- **Test:** `tests/standby/test_old_coordinator_disks.py`,
  `test_disk_that_lacks_only_the_last_commit_is_refused` and
  `test_standby_that_lacks_only_the_last_heap_commit_is_not_promoted`.
