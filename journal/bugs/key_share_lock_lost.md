# An UPDATE of the distribution key dropped other transactions' locks

- **Found by:** The follow-up of SQL leads.
- **Symptom:** Rows could be deleted under FOR KEY SHARE.
- **Cause:** The UPDATE did not conflict with that lock, which does not follow a row to another shard.
- **Fix:** It takes the FOR UPDATE lock. Cost: it waits where a heap table does not.
- **Test:** `tests/writes/test_row_read_ahead.py`.
