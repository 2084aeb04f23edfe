# An old coordinator disk overwrote the standby's WAL

- **Found by:** The review of the documented limits.
- **Symptom:** After two starts, the old disk streamed over 20,000 acknowledged rows.
- **Cause:** The check compared positions, which an old disk advances by itself.
- **Fix:** The standby names the position and checksum of its last record when it connects, and is
  refused if the coordinator lacks that record. This needs no stored state and no session on the
  standby.
- **Test:** `tests/standby/test_old_coordinator_disks.py`,
  `test_old_disk_that_has_written_more_wal_does_not_overwrite_the_standbys`.
