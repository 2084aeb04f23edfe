# FOR KEY SHARE took a distribution key for a unique key

- **Found by:** A lead of the independent test of row locks.
- **Symptom:** In a table without a unique key, a concurrent update changed the distribution key of a row within its shard. The query rechecked the new version, or raised 40001 at
  REPEATABLE READ. PostgreSQL returns the snapshot's version.
- **Cause:** One comparison chose the update's lock mode, for which the distribution key counts, and the lock's result.
- **Fix:** The result depends only on the unique keys.
- **Test:** `tests/writes/test_key_updates.py`: `test_distribution_key_is_no_unique_key`.
- **Cost:** None.
