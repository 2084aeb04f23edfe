# A server exited when redo filled its disk

- **Found by:** The review of the documented limits.
- **Symptom:** It stayed down after space was freed.
- **Cause:** Recovery waited for space only before and after redo.
- **Fix:** Redo checks the free space every 64 blocks, and waits.
- **Test:** `tests/storage/test_disk_faults.py`, `test_redo_waits_for_free_space`.
