# A function's elements were interleaved between tied rows

- **Found by:** The independent test of plans and operators.
- **Symptom:** The elements of `unnest` came as first, first, second, second.
- **Cause:** The order was the subquery's keys and the ordinality, which do not identify the input row.
- **Fix:** `break_ties()` numbers the input rows first.
- **Test:** `tests/queries/sql_cases/unnest_order_tied_rows.sql`.
