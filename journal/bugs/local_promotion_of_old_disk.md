# A local promotion skipped the disk check

- **Found by:** The independent test of the coordinator and its standby.
- **Symptom:** Both servers ended up marked as replaced.
- **Cause:** `mppctl` forced the election after stopping a local partner, and marked that first.
- **Fix:** It forces only for a server whose disk is confirmed, and marks the partner after the
  nodes have accepted the winner.
- **Test:** `tests/standby/test_old_coordinator_disks.py`, `test_local_promotion_checks_the_standbys_disk`.
