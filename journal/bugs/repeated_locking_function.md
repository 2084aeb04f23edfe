# Two calls of a locking SQL function failed

- **Found by:** Cases from public bug reports.
- **Symptom:** 0A000 for two calls of a STABLE SQL set function with FOR SHARE.
- **Cause:** A repeated function with arbitrary rows is not inlined, and PostgreSQL lets a stable function lock rows only
  if it is.
- **Fix:** A function that locks rows, also through another one, is always inlined. The statement's table scans are then
  sorted, so that a LIMIT selects the same rows in each call. Counting a locking clause as repeatable would have left the
  error for `LIMIT 1 FOR UPDATE`.
- **Test:** `test_locking_function_is_inlined_in_each_call` in `tests/queries/test_repeated_evaluation.py`.
