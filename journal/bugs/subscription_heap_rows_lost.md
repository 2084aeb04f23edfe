# A promotion lost rows of a subscription

- **Found by:** The tests of leads in SQL and under faults.
- **Symptom:** The apply worker confirmed changes that the standby lacked, also after a restart
  (`subscription_restart_loses_rows`).
- **Cause:** It commits asynchronously by default, and confirms its origin's position at its start.
- **Fix:** With a standby, the worker commits synchronously, which costs a flush of the standby per
  transaction. At its start it waits until the standby has all flushed WAL.
- **Test:** `tests/transactions/test_commit_fence.py`, `test_subscription_confirms_only_what_the_standby_has`.
