# A replaced coordinator with a hanging disk kept new clients

- **Found by:** The independent test of leads under faults.
- **Symptom:** Their queries got no reply.
- **Cause:** The worker was blocked in a write, and could not publish that clients must go
  elsewhere.
- **Fix:** New clients are also redirected if the worker's status is 10 s old.
- **Test:** `tests/standby/test_failover_recovery.py`,
  `test_coordinator_whose_succession_worker_hangs_redirects_new_clients`.
