# A chain of keys that cannot be predicted gets 23505 (open)

- **Found by:** The independent tests of writes.
- **Symptom:** A statement whose rows take each other's keys fails, although a heap in a suitable physical order accepts it. That
  affects an upsert from an unsorted source beside a row trigger, a volatile statement with a join or with a trigger that sets the key,
  and a descending chain with a volatile function, with rows of both heap and distributed partitions, or with a `MERGE` subquery beside
  a `BEFORE` trigger. Nothing is stored.
- **Cause:** PostgreSQL's success depends on the order of insertion, which the shards do not record. Without the new keys, no order
  suits both directions, and a function with an effect cannot run twice.
- **Fixed:** A statement that changes only rows of heap partitions keeps PostgreSQL's own order.
- **Tried and undone:** Each experiment made its test pass, and then raced two statements on 300 rows 20 times.

  | Change | Deadlocks before | After |
  |---|---|---|
  | An upsert sorts by the proposed value of the assigned key, so two upserts insert the same new rows in different orders | 0 | 15 |
  | A volatile UPDATE uses the key order if any `BEFORE` trigger could set the key, even one that does nothing | 0 | 1 |

  Both would give deadlocks to ordinary statements that have no chain.
- **Test:** `test_descending_chain_in_a_heap_partition` in `tests/writes/test_key_cycles.py`, and its expected failures in
  `test_descending_chain_of_a_merge`, `test_chain_of_keys_that_a_trigger_sets` and `test_chain_of_an_upsert_beside_a_trigger`.
