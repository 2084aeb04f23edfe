# A slow COPY or a procedure stopped all cleanup

- **Found by:** The independent history check.
- **Symptom:** No version was removed during `COPY FROM PROGRAM` with a slow producer, or while a
  procedure computed after COMMIT.
- **Cause:** Neither had a statement snapshot by which the signal handler could confirm the list.
- **Fix:** COPY runs with one. After COMMIT, the handler appends the portal's new snapshot to the list.
- **Test:** `test_running_statement_stops_cleanup` in `tests/transactions/test_live_snapshots.py`.
