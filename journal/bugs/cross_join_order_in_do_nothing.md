# A cross join reversed the rows of VALUES

- **Found by:** The independent review of the SQL fixes.
- **Symptom:** `INSERT ... SELECT ... FROM t, (VALUES (3), (1), (2)) v ON CONFLICT DO NOTHING` stored 2 for
  each key, where PostgreSQL stores 3 with every plan.
- **Cause:** The list of a join's build rows was in reverse order.
- **Fix:** It is in their order if the join has no keys. Other joins still keep no order.
- **Test:** `test_cross_join_proposes_the_first_value_first` in `tests/queries/test_implied_orders.py`.
