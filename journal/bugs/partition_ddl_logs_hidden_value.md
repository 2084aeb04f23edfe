# ATTACH PARTITION sends a value of another role's table to its client

- **Found by:** The independent test of access rules.
- **Symptom:** With `client_min_messages = log`, the client receives the error of another role's view, with a value that it
  may not read.
- **Cause:** The message had the level `LOG`.
- **Fix:** It has the level `LOG_SERVER_ONLY`.
- **Test:** `test_partition_statement_sends_no_value_of_another_source` in `tests/derived/test_user_code.py`.
- **Cost:** None.
- **Cases:** `partition_ddl_logs_hidden_value`.
