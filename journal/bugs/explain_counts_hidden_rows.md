# EXPLAIN ANALYZE counted the rows behind a security barrier

- **Found by:** The independent test of access guards.
- **Symptom:** For DELETE, UPDATE and FOR UPDATE on a barrier view, `Row Groups Scanned` revealed the
  hidden maximum.
- **Cause:** Only a query that was bound as a whole knew of its barriers.
- **Fix:** Every scan asks `has_row_barrier` about the relations of the whole statement.
- **Test:** `test_explain_counts_hidden_rows` in `tests/clients/test_information_leaks.py`.
