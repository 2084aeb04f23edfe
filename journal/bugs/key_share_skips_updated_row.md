# FOR KEY SHARE skipped a row where PostgreSQL raises 40001

- **Found by:** The independent test of row locks, in 6 of 700 random histories, which were not kept. Two causes of that symptom were then reproduced.
- **Symptom:** At REPEATABLE READ, a row's key had changed and a third transaction had locked the new version. `SKIP LOCKED` omitted the row, `NOWAIT` raised 55P03, and a plain
  request waited before it failed. At READ COMMITTED, the query omitted a row whose key another transaction had changed, and which its own had then moved to another partition.
- **Cause:** `lock_key` looked at the keys only after it had locked the newest version, and did not follow the transaction's own changes as the other modes do.
- **Fix:** The reply reports [a key update](key_share_misses_restored_key.md) also with a conflict, which ends the request at REPEATABLE READ. At READ COMMITTED the request continues as one of the other modes.
- **Test:** `tests/writes/test_key_updates.py`: `test_key_update_precedes_a_later_lock`; `test_row_lock_histories.py`.
- **Cost:** None.
