# RETURNING of a whole row or `tableoid` described the old version

- **Found by:** The follow-up of SQL leads. Also reported as `bulk_returning_tableoid`.
- **Symptom:** A bulk UPDATE returned the old row or partition, and an upsert NULLs. A later comparison
  found that MERGE returned a row of NULLs for a missing source row.
- **Cause:** The change query passed these columns to the scan, assuming that the binder refuses them.
- **Fix:** RETURNING qualifies only with user columns. Cost: such a statement runs on the coordinator.
- **Test:** `tests/queries/sql_cases/bulk_returning_whole_row.sql`,
  `tests/queries/sql_cases/bulk_returning_tableoid.sql`, `tests/writes/test_writes_on_nodes.py`.
