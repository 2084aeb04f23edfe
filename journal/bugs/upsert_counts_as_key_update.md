# A bulk upsert counted as a key update beside a generated unique column

- **Found by:** The independent test of the fixes for row locks.
- **Symptom:** After an upsert on the nodes that assigned no input of that column, `FOR KEY SHARE` failed with 40001 or returned the newer version.
- **Cause:** The upsert counted every generated column as assigned, and took the `FOR UPDATE` lock. That was only a wait until [the lock marked a key update](key_share_misses_restored_key.md).
- **Fix:** As in PostgreSQL, it takes that lock only if it assigns a key column or an input of one. A changed value takes it in any case.
- **Test:** `tests/writes/test_key_updates.py`: `test_float_and_generated_keys`.
- **Cost:** None.
