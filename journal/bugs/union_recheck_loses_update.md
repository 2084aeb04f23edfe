# A MERGE from a UNION ALL lost a concurrent update

- **Found by:** Random statements that wait for a concurrent change, compared with a serial model.
- **Symptom:** The `MERGE` treated the updated row as not matched, and inserted a second one.
- **Cause:** PostgreSQL saves one row of each source for a recheck, but none for the branches of a flattened union. The recheck scans them all, and its first result is another source row without a match.
  Plain PostgreSQL, also 18.7, fails whenever the union is the outer input. Our row estimates made that plan more frequent.
- **Fix:** In a statement that changes or locks rows, each `UNION ALL` gets an unused `WITH` query, which keeps it a subquery with a saved row. A SQL function with such a union is not inlined.
  `OFFSET 0` would do the same, but also keeps conditions out of the branches. Forcing the join order would leave the wrong recheck for every plan that we had not thought of.
- **Cost:** Such a statement no longer probes the indexes of a heap branch for each target row. Unions that the data nodes compute are unchanged.
- **Not covered:** A stable SQL function whose own query has both a locking clause and such a union. It must be inlined, and gets PostgreSQL's plan.
- **Test:** `tests/writes/test_merge_rechecks.py`; 13 of its 18 unions fail on 0.3.1, including those of heap tables.
