# A row of a table with a checked index is locked before the table

- **Found by:** The independent test of clients and connectors (`subscription_locks_row_before_table`,
  `skip_locked_row_deadlocks_with_update`).
- **Symptom:** A subscription's worker, or a session that had claimed a row with `SKIP LOCKED`, `NOWAIT` or `FOR SHARE`, deadlocked
  with one `UPDATE` of a replicated table that has a partial or expression unique index.
- **Cause:** Writers hold the table's lock while they wait for a row. Only the executor hook took it first, and only for a
  waiting `FOR UPDATE`.
- **Fix:** The access method takes it before every row lock but `FOR KEY SHARE`. If another transaction has it, `SKIP LOCKED` and
  `NOWAIT` first probe the row in a subtransaction, so that a locked row causes no wait. Foreign key checks stay exempt, because
  they would serialize all loads of the referencing tables.
- **Test:** `tests/writes/test_checked_lock_order.py`; `test_apply_worker_locks_a_checked_table_before_its_row` in
  `tests/clients/test_subscription_workers.py`.
- **Cost:** Transactions that claim different rows of such a table take turns from the claim on, and not only from their first write.
