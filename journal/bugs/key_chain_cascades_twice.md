# ON UPDATE CASCADE moved rows to another parent

- **Found by:** The review of the fix for exchanged keys.
- **Symptom:** After `UPDATE customers SET id = id - 1`, half of the invoices belonged to another customer.
- **Cause:** The data nodes accept a chain of keys in any order, but the triggers fire in the order of the
  rows. If 5 became 4 before 4 became 3, the second cascade also moved the rows of the first.
- **Fix:** With a cascade or a user's row trigger, a key that is taken before it is freed raises
  23505, as in PostgreSQL. An UPDATE or MERGE avoids that: it locks its rows in the lock order, and then processes
  them in the order of their keys' dependencies. Cost: it reads its rows twice if it assigns a key.
- **Same mistake:** The review of SQL found key_taken_before_it_is_freed: the same for the insertions and
  deletions of a MERGE or of WITH queries, and for BEFORE triggers that write heap tables.
- **Regression:** chain_refused_beside_audit_trigger: a statement whose new keys cannot be predicted got 23505 even
  if the trigger was harmless. It now locks its rows, and then processes them in the order of their old keys, as a
  heap that was filled in that order does. Generated keys are ordered by their inputs. An unassigned one is
  ignored, because its NULLs made false dependencies (null_generated_key_breaks_order).
- **Temporary files:** The check of the order failed at `temp_file_limit` beyond 16 MB of keys. It now checks
  and sends the keys in parts of 4 MB.
- **Large statements:** If only a trigger set the key, statements of more than 8,192 rows kept the lock order, and
  got 23505. They now use the key order too. Cost: an UPDATE of a million rows with any BEFORE trigger took 7.4 to
  7.9 s instead of 3.4 to 3.5 s, and with random keys 9.2 to 9.5 s instead of 3.6 to 4.0 s (three consecutive runs
  each, on a shared machine).
- **Several keys:** The independent test of writes found that the rows were sorted by the first key, such as
  `(tenant, uuid)`, although the chain was in `(tenant, position)`. A key whose last column is assigned now comes
  first, and then one whose last column is a number.
- **Open:** [unpredictable_key_chain](unpredictable_key_chain.md).
- **Data:** Rows that were moved wrongly cannot be recognized.
- **Test:** `tests/writes/test_key_cycles.py`.
