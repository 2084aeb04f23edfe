# FOR KEY SHARE missed a key that was changed and restored

- **Found by:** The independent test of row locks. The second case came from reading `heap_lock_tuple()`.
- **Symptom:** After the query's snapshot, another transaction changed a unique column of a row and changed it back, or updated a row
  that it had locked `FOR UPDATE`. The query locked the row and returned the snapshot's version. PostgreSQL returns the newest one, or raises
  40001 at REPEATABLE READ.
- **Cause:** `lock_key` compared the first and the last version. Nothing recorded which updates conflict with the lock, and cleanup removes the versions in between.
- **Fix:** The leader marks the origin of such a key update with a fifth lock mode, so savepoints, write sets and prepared records
  already carry it. The commit stores those origins with its gxid (`OriginStamps`), until all snapshots see it. Copies and splits take them along. A lock
  reply says whether the row has a stamp that the request's snapshot does not see.
- **Rejected:** A mark on the deleted version is lost with it in cleanup. The `FOR UPDATE` lock alone would need no new request field, but the session takes it ahead
  for `SET code = code`, which is no key update. A hidden column would change the segments of every table.
- **Foreign keys:** At REPEATABLE READ their checks ignore the stamps, and compare the keys as before. A heap does not count an update in a savepoint after an outer `FOR UPDATE`
  unless it is the first since the snapshot, and the stamps do. So no check fails where PostgreSQL's passes.
- **Limit:** Updates under cluster version 6 have no stamps, so only their first and last keys are compared.
- **Test:** `tests/writes/test_key_updates.py`, `test_row_lock_histories.py` (seeded), `test_key_share_own_changes.py`; `origin_stamps_test.cc`.
- **Cost:** A transaction with a key update writes one more record for each table, shard and copy, which cleanup erases. Beside an old snapshot,
  a node keeps about 2 bytes for each such row and interval between snapshots.
