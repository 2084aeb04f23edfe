# Each update of a row with NaN in a key counted as a key update

- **Found by:** The independent test of the fixes for row locks.
- **Symptom:** After an update of another column, `FOR KEY SHARE` and a foreign key check at REPEATABLE READ failed with 40001. A change from 0 to -0 counted as none.
- **Cause:** The old and new keys were compared with `==`. A heap compares their bytes.
- **Fix:** The session and the nodes compare the bits of a float.
- **Test:** `tests/writes/test_key_updates.py`: `test_float_and_generated_keys`.
- **Cost:** None.
