# An upsert was overtaken forever

- **Found by:** The independent test under stress.
- **Symptom:** It reached `statement_timeout` while eight sessions updated its row.
- **Cause:** The key lookup waited outside the row's queue, and PostgreSQL repeats it after each
  concurrent update.
- **Fix:** An overtaken lookup joins the queue, and an overtaken lock request queues for the newest
  version. The upsert then waited for 10 to 22 commits, and an UPDATE for up to 11.
- **Test:** `tests/writes/test_row_read_ahead.py`.
