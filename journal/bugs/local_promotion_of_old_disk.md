# A local promotion skipped the disk check

- **Found by:** The independent test of the coordinator and its standby.
- **Symptom:** Both servers ended up marked as replaced.
- **Cause:** `mppctl` forced the election after stopping a local partner, and marked that first.
- **Fix:** It forces only for a server whose disk is confirmed, and marks the partner after the
  nodes have accepted the winner.
- **Test:** `tests/standby/test_old_coordinator_disks.py`, `test_local_promotion_checks_the_standbys_disk`.

The reproduction reported the bug once more, at a load average of 120, without a log. Pausing the restarted
coordinator's dispatcher beyond the script's `--timeout=15` gives the same verdict, and all rows are readable
once the dispatcher continues. In ten other runs with a paused server or worker, also across a detachment,
`promote` refused the old disk each time.
