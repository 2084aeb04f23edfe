# `COPY` and `REFRESH` fail with 40001 after they wait for a rewrite

- **Found by:** The independent test of clients and connectors.
- **Symptom:** At READ COMMITTED, `COPY (SELECT * FROM view) TO` failed after a wait for the view's `REFRESH`.
- **Cause:** These statements take their snapshot before they lock their sources, and it does not see the new storage.
- **Fix:** Their query gets a new snapshot in that case, as a `SELECT` does.
- **Test:** `tests/ddl/test_waiting_statements.py`.
- **Cost:** None.
