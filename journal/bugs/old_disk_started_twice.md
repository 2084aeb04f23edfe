# An old coordinator disk won a detachment

- **Found by:** The independent test of the coordinator and its standby.
- **Symptom:** It won at its second start, or with the votes of an earlier election
  (`old_disk_wins_earlier_election`).
- **Cause:** Its first recovery had advanced its ids. A repeated vote skipped the disk check.
- **Fix:** A file keeps the positions of the first start that did not reach the standby, and a
  repeated vote checks the disk too.
- **Test:** `tests/standby/test_old_coordinator_disks.py`, `test_old_disk_wins_no_detachment`.
