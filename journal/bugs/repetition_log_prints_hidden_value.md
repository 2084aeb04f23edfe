# A log message revealed a hidden row

- **Found by:** The independent test of privileges.
- **Symptom:** With `client_min_messages = log`, a role received the error of a virtual column for a row
  that a policy hides.
- **Cause:** Virtual columns were computed below the policy, and the message about the repetition went
  to the client.
- **Fix:** Only the columns that a policy reads are computed below it, and the message goes only to the
  server log.
- **Test:** `test_error_of_a_hidden_row_does_not_reach_the_client` in `tests/queries/test_statement_binding.py`.
