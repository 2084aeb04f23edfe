# A bulk upsert that assigned DEFAULT to a generated key took too weak a lock

- **Found by:** The independent test of the fixes for row locks.
- **Symptom:** `FOR KEY SHARE` succeeded beside the upsert, where PostgreSQL waits or raises 40001. The key's value did not change.
- **Cause:** [An earlier fix](upsert_counts_as_key_update.md) tested only the inputs of a generated column, and not the column itself.
- **Fix:** The column counts as assigned if `SET` names it.
- **Test:** `tests/writes/test_default_generated_key.py`.
- **Cost:** None.
