# A lost standby confirmed an old coordinator disk

- **Found by:** The independent review of the fixes for the coordinator's succession.
- **Symptom:** Both returned before the data nodes, and the old disk served and committed.
- **Cause:** The old disk attached the standby, and then took its agreement as proof.
- **Fix:** An unconfirmed coordinator attaches no standby, and an attached one only lowers the
  required nodes to half.
- **Test:** `tests/standby/test_old_coordinator_disks.py`, `test_lost_standby_does_not_confirm_an_old_disk`.
