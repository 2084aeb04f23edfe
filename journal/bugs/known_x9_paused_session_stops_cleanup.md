# A paused session stopped all cleanup

- **Found by:** The independent test of data nodes.
- **Symptom:** While one session's process was stopped, 31 versions per row remained instead of 2.
- **Cause:** The floor waited for the session to confirm that its list is complete.
- **Fix:** After ten rounds in the stopped state, only its listed snapshots are protected. If it was
  stopped between taking a snapshot and listing it, that statement fails as too old, which the nodes
  check on every read.
- **Test:** `test_known_x9_paused_session_stops_cleanup` in `tests/transactions/test_live_snapshots.py`.
