# Planning discarded a statement's batch of foreign key checks

- **Found by:** The independent review of the fixes for queries. No release has it.
- **Symptom:** A session's first INSERT of 20,000 rows with a foreign key took 6.2 s instead of 0.18 s.
- **Cause:** Planning rolled back a subtransaction for each query that the nodes do not support, which
  cleared the caches of the running statement.
- **Fix:** It rolls back only after an error.
- **Test:** None, since only the time differs.
