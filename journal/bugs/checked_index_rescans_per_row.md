# A load into a table with an expression unique index took quadratic time

- **Found by:** An independent test of loads and subscriptions.
- **Symptom:** With `UNIQUE (f_unaccent(name))`, 1,000 rows took 4 s, and a subscription's copy of 50,000 rows had not ended after 10 minutes.
- **Cause:** The abort of any subtransaction discarded the session's keys and its count of scans. The failed attempt to compile the function for
  the nodes is such an abort, and so is an exception handler. Each row therefore scanned the table.
- **Fix:** An abort discards only the keys of the tables that the subtransaction has locked, read or written. The table's lock belongs to the
  transaction: in the first version, a tester's failed cursor released it while the keys stayed, and a duplicate was committed.
- **Test:** `tests/writes/test_checked_index_aborts.py`, `tests/writes/test_failed_cursor_loses_index_lock.py`.
- **Cost:** None.
