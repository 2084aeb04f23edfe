# Another role's query of an incremental view reads the tables

- **Found by:** The project's known issues.
- **Symptom:** A role with only `SELECT` on the view gets the right rows, at the cost of the whole aggregation.
- **Cause:** The view is a security barrier for that role, and no scan behind a barrier could be replaced.
- **Fix:** A scan records the view that is its barrier, and only that view may replace it. Another view could evaluate its
  expressions for hidden rows. A table with row security is still read.
- **Test:** `test_other_role_reads_the_stored_rows_by_name` in `tests/derived/test_view_ddl.py`.
- **Cost:** None.
