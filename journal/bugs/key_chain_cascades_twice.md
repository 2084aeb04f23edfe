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
- **Open:** chain_refused_beside_audit_trigger: a statement with a volatile function cannot order its rows, so
  it may get 23505 even if the trigger is harmless. Generated keys, which had the same problem, are ordered by
  their inputs, which misses equal keys from different inputs. An unassigned generated key is ignored, because
  its NULLs made false dependencies (null_generated_key_breaks_order).
- **Data:** Rows that were moved wrongly cannot be recognized.
- **Test:** `tests/test_key_cycles.py`.
