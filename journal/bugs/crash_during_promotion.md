# mppctl misjudged the servers after an unusual promotion

- **Found by:** The independent test of the coordinator and its standby.
- **Symptom:** No command started a standby that had crashed in its promotion. `start` skipped the
  only coordinator after `pg_promote()` on a detached standby (`pg_promote_of_detached_standby`),
  and started a replaced local one (`start_after_automatic_promotion`).
- **Cause:** It decided by a marker file and by the timeline of a running partner.
- **Fix:** It uses the stored roles, and reads the files of a local partner.
- **Test:** `tests/standby/test_failover_recovery.py`.
