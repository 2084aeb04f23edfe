# No view matched in EXCEPT or a materialized CTE

- **Found by:** The independent test of view matching.
- **Symptom:** Such aggregations read the tables.
- **Cause:** Matching stopped at every barrier, also at those that only keep filters out.
- **Fix:** It continues below barriers. The binder marks the tables of a security barrier, which no view replaces.
- **Test:** `tests/derived/test_rewrite_properties.py`: `test_view_matches_below_a_fence`,
  `test_no_view_matches_in_a_security_barrier_view`.
- **Cost:** None.
- **Cases:** `except_prevents_matching`.
