# An old standby won the election with the WAL of an old coordinator

- **Found by:** The independent check of recorded histories.
- **Symptom:** Both servers returned with old disks. The standby was promoted, served stale rows for
  a moment, and had spent the votes that the current disk needed.
- **Cause:** It streamed what the old coordinator wrote at its start, so its positions passed the
  voters' check. The election then counted as the confirmation of its disk.
- **Fix:** A standby that streams from an outdated coordinator discards its election record. One that
  is promoted without having been in sync serves nothing until half of the nodes accept its epochs.
- **Test:** `tests/standby/test_old_coordinator_disks.py`,
  `test_old_standby_is_not_elected_with_the_wal_of_an_old_coordinator`.
