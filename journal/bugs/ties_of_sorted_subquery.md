# Ties lost the order of a sorted subquery

- **Found by:** A lead of the independent test of plans and operators.
- **Symptom:** A window, a list aggregate or WITH TIES whose ORDER BY is a prefix of a subquery's
  returned its ties in any order.
- **Cause:** PostgreSQL does not sort such rows again, and the engine did.
- **Fix:** They sort by all of the subquery's keys.
- **Test:** `tests/queries/sql_cases/ties_of_sorted_subquery.sql`, and
  `test_windows_see_the_order_of_their_input` in `tests/queries/test_implied_orders.py`.
