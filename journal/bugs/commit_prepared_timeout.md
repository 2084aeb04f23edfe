# A timeout acknowledged COMMIT PREPARED

- **Found by:** The independent test of the coordinator and its standby, and the history check.
- **Symptom:** The client got the command tag, but the promoted standby had the transaction as
  prepared.
- **Cause:** Cancel requests were blocked only from the pre-commit callback on, which follows the
  waits of two-phase statements.
- **Fix:** They are blocked before all three statements, also while the standby is detached, because
  it may be attached meanwhile.
- **Test:** `tests/transactions/test_commit_fence.py`, `test_cancel_acknowledges_no_two_phase_statement`.
