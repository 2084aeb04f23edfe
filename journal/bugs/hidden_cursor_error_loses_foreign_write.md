# A hidden error of an open cursor lost foreign writes

**Found by** the independent test of the fixes for foreign tables and snapshots.

**Symptom.** An unreached `STABLE` function fetched from a failing cursor on a foreign table. The error was hidden, and
`COMMIT` succeeded without the remote writes.

**Cause.** The foreign scan was older than the subtransaction, so no remote savepoint existed.

**Fix.** An error that ends a cursor from before the subtransaction is never hidden.

**Cost.** Such a statement fails, although PostgreSQL would not have called the function.

**Test.** `tests/clients/test_foreign_tables.py`: `test_failed_fetch_of_a_foreign_cursor_is_not_hidden`.
