# An advised view could not be created

- **Found by:** The independent test of view matching.
- **Symptom:** The `ddl` for `sum(amount / quantity) ... WHERE quantity > 0` raised 22012.
- **Cause:** The filter became a key, so the view evaluated the argument for all rows.
- **Fix:** If the view has rows that the statement excludes, by a filter, a join, `FILTER`, `CASE`, `HAVING` or an
  enclosing query, it stores only expressions that cannot fail. The columns of others become keys.
- **Also:** The independent test of that fix found that a key by month fails for the date 999999-12-31. No key is
  truncated if its column has a value near the limits of a timestamp, which takes two range queries.
- **Test:** `tests/derived/test_view_advice.py`: `test_view_stores_no_argument_that_only_a_filter_keeps_from_failing`.
- **Cost:** A filtered sum of an integer product gets advice only if its columns have few values. `numeric` arithmetic
  is unaffected.
- **Cases:** `advised_ddl_fails`.
