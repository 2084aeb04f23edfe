# A ranking function made its window lose a subquery's order

- **Found by:** The replay of public bug reports of similar systems.
- **Symptom:** `row_number() OVER ()` ignored a sorted subquery beside `dense_rank() OVER ()`.
- **Cause:** Sort keys for the subquery's order would have split the peers, so the window got none.
- **Fix:** The functions that read peer groups get an operator of their own.
- **Test:** `tests/queries/sql_cases/window_order_beside_rank.sql`.
