# Many cursors of one snapshot stopped all cleanup

- **Found by:** The independent test of memory, crashes and hangs.
- **Symptom:** With 20 cursors of one snapshot, no replaced version of any table was removed.
- **Cause:** Each cursor has its own copy of the snapshot, and the session's list overflowed.
- **Fix:** Equal snapshots are listed once. A session with hundreds of different snapshots still holds
  cleanup back until it closes some.
- **Test:** `test_open_cursors_stop_cleanup` in `tests/transactions/test_live_snapshots.py`.
