# `attach-standby` denied that the coordinator was replaced, right after a promotion

- **Found by:** The independent test of failover scripts.
- **Symptom:** Run as soon as the standby had left recovery, the command failed with `has no standby or replaced coordinator`. A repetition worked.
- **Cause:** `mppctl` combined the live `pg_is_in_recovery()` with the status of the worker's last tick, which had no timeline yet.
- **Fix:** A partner whose status is that of a promotion has won, whether or not it is in recovery. The attachment waits for its next status.
- **Test:** `tests/standby/test_attachment_after_promotion.py`.
- **Cost:** None.
