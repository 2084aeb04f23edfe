# An open cursor let a session pass admission

- **Found by:** The independent test of access guards.
- **Symptom:** Six queries ran at once with a limit of one.
- **Cause:** A session with a grant never queued, although an idle cursor's grant does not count.
- **Fix:** A grant of an earlier statement is given up, and the session queues again. A FETCH of a
  started cursor still does not queue.
- **Test:** `test_open_cursor_bypasses_admission` in `tests/queries/test_admission.py`.
