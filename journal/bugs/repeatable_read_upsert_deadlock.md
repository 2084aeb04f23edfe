# An upsert at REPEATABLE READ left the lock order

- **Found by:** The independent test of concurrent corrections, with 6 deadlocks in 8,365 transactions.
- **Symptom:** 40P01, often for a valid `UPDATE`, if a row was updated between the upsert's lookup of its key and its lock.
- **Cause:** At that level, the upsert passed over the updated row and locked the later ones. After another lookup it waited for the earlier row.
- **Fix:** It locks the newest version at every level. PostgreSQL's executor raises 40001 when it reaches that version.
- **Test:** `tests/writes/test_repeatable_read_upsert_deadlock.py`.
- **Cost:** None.
