# A sum overflowed for excluded rows

- **Found by:** The independent test of plans and operators.
- **Symptom:** A float or interval sum raised 22003 or 22008 for rows that a correlation or a CASE
  excludes.
- **Cause:** `has_speculative_errors()` assumed that aggregates and windows cannot fail.
- **Fix:** Such sums, variances, `ntile` and `nth_value` are speculative unless every result is needed.
- **Test:** `tests/queries/sql_cases/aggregate_overflow_excluded_rows.sql`.
