# With a standby, an open snapshot stopped all cleanup

- **Found by:** The independent test of the fixes for row locks and recoveries.
- **Symptom:** While any session held a snapshot, no node removed a later dead version. Ten updates left a table at 12 times its size. No release has this bug.
- **Cause:** [One fix](initial_copy_blocks_cleanup.md) asks a session for its snapshots with SIGWINCH. [Another](apply_delay_blocks_promotion.md) chose the same signal,
  and replaced that handler on a coordinator with a standby. No test of cleanup had a standby.
- **Fix:** The second uses SIGRTMIN; SIGPWR did not work, since PostgreSQL detects the death of the postmaster with it.
  `postgres/custom_signals.h` assigns all such signals.
- **Test:** `tests/standby/test_cleanup_beside_standby.py`.
