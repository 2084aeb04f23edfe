# One slow row occupied a node's only background evaluator

- **Found by:** The independent test of memory, crashes and hangs.
- **Symptom:** A slow regular expression blocked another query until its timeout.
- **Cause:** A background evaluator finished its row however long that took.
- **Fix:** If others wait, a row is abandoned after 0.5 s of processor time, and queued again with twice
  that limit. Cost: under contention a slow row takes up to twice its own time, and a waiter can wait
  about as long as the row has run so far.
- **Test:** `test_slow_row_blocks_queries` in `tests/queries/test_slow_expressions.py`.
