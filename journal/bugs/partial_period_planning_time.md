# Matching took exponential time

- **Found by:** The independent test of view matching.
- **Symptom:** With 18 views at six grains, a range sum planned for over 100 s.
- **Cause:** Each partial period was matched against all views again. A summed `CASE` took quadratic time.
- **Fix:** A plan has one budget. When a fifth of it is spent, partial periods read the tables; when all is,
  aggregations do. A `CASE` is derived up to 100 conditions.
- **Test:** `tests/derived/test_rewrite_properties.py`: `test_matching_stops_at_its_budget`,
  `test_long_case_reads_the_table`.
- **Cost:** With that many views, the plan may not be the cheapest.
- **Cases:** `partial_period_planning_time`.
