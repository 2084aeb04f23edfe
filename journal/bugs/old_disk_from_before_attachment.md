# An old disk from a time without the standby kept serving

- **Found by:** The independent test of the coordinator and its standby.
- **Symptom:** It acknowledged heap commits that were lost, and made the standby discard its
  election record (`old_disk_from_detachment`).
- **Cause:** The stored role was trusted before the disk was checked.
- **Fix:** With a partner, an unconfirmed coordinator answers only status queries. The standby keeps
  its record, and treats an outdated coordinator as silent.
- **Test:** `tests/standby/test_old_coordinator_disks.py`,
  `test_disk_from_a_time_without_the_standby_is_replaced`.
