# The nodes stored the position of an asynchronous commit

- **Found by:** The independent review of the fixes for the coordinator's succession.
- **Symptom:** After a failed `COMMIT PREPARED` in a savepoint and a crash, they refused the current
  disk. No release had this bug.
- **Cause:** The failed statement left its transaction marked as synchronous.
- **Fix:** It is not marked in a transaction block, and only a flushed and replicated position is
  sent.
- **Test:** `tests/standby/test_old_coordinator_disks.py`,
  `test_failed_commit_prepared_stores_no_asynchronous_position`.
