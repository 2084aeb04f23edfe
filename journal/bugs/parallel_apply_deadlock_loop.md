# Parallel apply deadlocked on every attempt

- **Found by:** The independent test of clients and connectors.
- **Symptom:** A subscription with default options never passed a large transaction on a table with an
  expression unique index.
- **Cause:** The parallel worker held the table's lock while it waited for the leader, which waited for
  that lock.
- **Fix:** A coordinator starts no parallel apply workers. Cost: a streamed transaction is applied only
  after its commit.
- **Test:** `test_parallel_apply_deadlock_loop` in `tests/clients/test_subscription_workers.py`.
