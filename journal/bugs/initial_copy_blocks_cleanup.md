# A subscription's initial copy stopped all cleanup

- **Found by:** The independent test of clients and connectors.
- **Symptom:** Dead versions of an unrelated table stayed for the whole copy.
- **Cause:** Only regular backends were asked to renew their snapshots, because workers use SIGUSR2 for
  other purposes.
- **Fix:** The request is SIGWINCH, whose handler every process inherits.
- **Test:** `test_initial_copy_blocks_cleanup` in `tests/clients/test_subscription_workers.py`.
