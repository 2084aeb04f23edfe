# A stable function with LIMIT was two sources

- **Found by:** The independent test of SQL leads and plain use.
- **Symptom:** An UPDATE from such a function changed 0 of 50 rows.
- **Cause:** The scan of the target ran the join once more to select its rows. `has_arbitrary_result()`
  listed the arbitrary nodes, and missed functions.
- **Fix:** It lists the repeatable nodes instead. With a stable user-defined function, a foreign table
  or `ARRAY(...)`, the coordinator now fetches the whole filtered target, and repeats a bulk
  modification that meets a contended row.
- **Test:** `test_stable_function_with_limit_is_one_source` in `tests/queries/test_repeated_evaluation.py`.
