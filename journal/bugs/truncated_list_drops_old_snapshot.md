# An overflowing list of snapshots lost an old one

- **Found by:** A run of the test of many cursors with more of them.
- **Symptom:** The fetch from an old cursor failed after the session had opened more cursors than its
  list holds.
- **Cause:** The truncated list replaced the complete one, and omitted a snapshot that the floor had
  already passed.
- **Fix:** While a list is truncated, the publisher keeps the snapshots before the session's floor.
- **Test:** `test_truncated_list_drops_old_snapshot` in `tests/transactions/test_live_snapshots.py`.
