# A bulk modification raised the error of a version that another transaction was replacing

- **Found by:** The independent test of concurrent corrections.
- **Symptom:** `RETURNING 1000 / balance`, or the same division in `DO UPDATE`, raised 22012 while another transaction was changing that balance from 0. PostgreSQL waits, and succeeds.
- **Cause:** The data nodes compute those clauses before they claim the row. Their errors counted as final, although PostgreSQL evaluates them only for the version that it has locked.
- **Fix:** For a statement with such a clause, no row of the change query counts as certainly needed. After the error of an expression, PostgreSQL's own plan gives the result or the error.
- **Test:** `tests/writes/test_bulk_error_for_replaced_version.py`.
- **Cost:** Such a statement reports a real error only when PostgreSQL's executor reaches that row. Not timed.
