# A statement with a volatile condition can leave the lock order (open)

- **Found by:** The independent tests of writes.
- **Symptom:** 40P01 beside another statement on the same rows. A join keeps the order of its plan if its source is sorted or has an
  effect, if its hash table needs several batches, or if it would be quadratic (`volatile_join_compares_all_pairs`). A statement that
  assigns a key, or inserts its deleted rows again, locks in the order of that key.
- **Cause:** The condition must see the changes of the earlier rows, so a row is locked only when it is processed. The order of the
  locks is thus that of the processing, which a chain of keys or the source dictates.
- **Tried and undone:** Both made their tests pass.

  | Change | Result |
  |---|---|
  | Locking all candidates in the lock order before the condition runs | An UPDATE of 2 rows locked all 300, which `SKIP LOCKED` then omitted |
  | Making the target the outer input although the source has an effect | The source's condition ran before any change: 80 updated rows instead of PostgreSQL's 10 |

  Either gives a wrong result, whereas a client can retry after a deadlock.
- **Test:** The expected failures of `test_volatile_join_condition_locks_in_the_order_of_other_updates` and
  `test_chain_of_keys_locks_in_the_order_of_other_updates` in `tests/writes/test_row_read_ahead.py`.
