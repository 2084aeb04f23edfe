# A long computation in a nested PL/pgSQL call stopped cleanup

- **Found by:** The independent review of the fixes to functions and cleanup.
- **Symptom:** No version was removed while a function that an assignment calls, a deferred trigger, or a
  folded constant computed without any query or wait.
- **Cause:** The signal handler can list the snapshots only at a wait, and can confirm the list only if
  the top snapshot is a known one. PL/pgSQL pushes snapshots that pass no hook of the executor.
- **Fix:** The handler sets a flag, and a PL/pgSQL plugin lists the snapshots before the next statement.
  That costs one call per PL/pgSQL statement. PL/pgSQL has room for one plugin, so a debugger that takes
  it brings the delay back.
- **Test:** `test_nested_computation_stops_cleanup` in `tests/transactions/test_live_snapshots.py`.
