# A standby that had followed an old disk stopped the current one

- **Found by:** The independent review of the fixes for the coordinator's succession.
- **Symptom:** The only current disk was marked as replaced.
- **Cause:** Different WAL always counted against the coordinator.
- **Fix:** The voters are asked whether its disk is old. If none says so, the standby is refused and
  can be replaced.
- **Test:** `tests/standby/test_old_coordinator_disks.py`,
  `test_standby_that_has_followed_an_old_disk_does_not_stop_the_current_one`.
