# One slow row occupied a node's only background evaluator

- **Found by:** The independent test of memory, crashes and hangs.
- **Symptom:** A slow regular expression blocked another query until its timeout.
- **Cause:** A background evaluator finished its row however long that took.
- **Fix:** If others wait, a row is abandoned after 0.5 s of processor time, and queued again with twice
  that limit. Cost: under contention a slow row takes up to twice its own time, and a waiter can wait
  about as long as the row has run so far.
- **Second fix:** The test sometimes ran for 10 minutes under AddressSanitizer, and its timeout was
  first raised, which was wrong. Each restart of a short row also doubled the slow row's limit, so the waits grew with
  a power of the short row's time: beside a slow row, a query of 1.9 s took 12.7 s, and the next one over 60 s. A row now
  yields only to a waiter whose limit is below the time that the row has used.
- **Test:** `test_slow_row_blocks_queries` in `tests/queries/test_slow_expressions.py`.
