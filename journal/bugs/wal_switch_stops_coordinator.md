# A healthy coordinator stopped as an old copy

- **Found by:** The independent test of the operator's tools, and that of the coordinator and its
  standby.
- **Symptom:** It happened during a WAL switch, and when the standby had replayed archived WAL
  (`wal_archive_stops_coordinator`).
- **Cause:** In both cases, the standby's replay position is beyond the position with which it was
  compared.
- **Fix:** The servers compare a record instead, once per stream.
- **Test:** `tests/standby/test_old_coordinator_disks.py`, the tests `*_does_not_stop_the_coordinator`.
