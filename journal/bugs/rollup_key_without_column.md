# An expression over a constant grouping key is NULL in the total row

- **Found by:** A comparison of grouping sets with PostgreSQL.
- **Symptom:** `SELECT current_date + 1 ... GROUP BY ROLLUP (current_date, x)` returned NULL in the total row, and PostgreSQL a date.
- **Cause:** The engine applied PostgreSQL's rule for keys that read a column. PostgreSQL evaluates the other keys again.
- **Fix:** PostgreSQL's executor computes grouping sets that have a key without a column.
- **Test:** `test_expression_over_a_grouping_key_without_a_column` in `tests/queries/test_evaluation_order.py`.
- **Cost:** Such an aggregation runs on the coordinator.
