# merge_action() was folded outside its MERGE

- **Found by:** The independent test of SQL leads and plain use.
- **Symptom:** A subquery in RETURNING failed with XX000.
- **Cause:** Constant folding took every unlisted node for independent of the row.
- **Fix:** It folds only the nodes that `is_scalar_operation()` lists.
- **Test:** `tests/queries/sql_cases/merge_action_in_subquery.sql`.
