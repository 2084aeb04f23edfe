# A long computation in a nested PL/pgSQL call stops cleanup

- **Found by:** The independent review of the fixes to functions and cleanup.
- **Symptom:** No version is removed while a function that an assignment calls, a deferred trigger, or a
  folded constant computes without any query or wait.
- **Cause:** The signal handler can list the snapshots only at a wait, and can confirm the list only if
  the top snapshot is a known one.
- **Fix:** Open. PL/pgSQL pushes a snapshot that passes no hook, and the handler cannot walk the stack
  while the process may be changing it. Cleanup resumes at the function's next query or wait.
- **Test:** The expected failure `test_nested_computation_stops_cleanup` in
  `tests/test_live_snapshots.py`.
