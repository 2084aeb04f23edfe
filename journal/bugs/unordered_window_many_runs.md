# A window without keys interleaved its runs

- **Found by:** The independent test of plans and operators.
- **Symptom:** `row_number() OVER ()` misnumbered 2,497,952 of a function's 2,500,000 rows.
- **Cause:** The sorter merged runs although it had no keys.
- **Fix:** It reads them one after another.
- **Test:** `test_window_without_keys_keeps_the_order_of_spilled_rows` in
  `tests/queries/test_implied_orders.py`.
