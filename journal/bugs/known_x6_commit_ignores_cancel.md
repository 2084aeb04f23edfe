# COMMIT ignored a cancel while the standby was lost

- **Found by:** The review of the documented limits.
- **Symptom:** With two data nodes and a lost standby, a client waited until an operator acted.
- **Cause:** The commit record exists, so the wait can end neither with an error nor with success.
- **Fix:** After `mpp.peer_timeout`, a cancel or `statement_timeout` closes the connection, which
  reports an unknown outcome. The session keeps waiting, so the commit stays invisible.
- **Test:** `tests/standby/test_standby.py`, `test_cancel_does_not_end_the_wait_for_the_standby`.
