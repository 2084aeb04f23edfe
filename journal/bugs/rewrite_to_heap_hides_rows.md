# An older snapshot sees a table that has become a heap table as empty

- **Found by:** The independent review of the query fixes.
- **Symptom:** After SET ACCESS METHOD heap, a REPEATABLE READ transaction reads no rows, and gets no 40001.
- **Cause:** PostgreSQL reads the table, and behaves so after each of its own rewrites.
- **Fix:** The start of each executor, and `COPY TO`, raise 40001 for a heap table whose row in `pg_class`, as the
  snapshot sees it, is that of a distributed table. A table that was distributed only in between shows by a new
  version of its label `local`. The converting transaction's own snapshot gets the error if it saw other rows.
  This stores nothing, and costs one lookup in the system cache for each heap table of a statement.
- **Rejected:** Freezing the copied rows would show later commits to the older snapshot.
- **Test:** `tests/ddl/test_heap_conversions.py`.
