# count(*) with a FILTER counted distinct operands

- **Found by:** The independent test of plans and operators.
- **Symptom:** It returned 6 instead of 800 if only the coordinator could evaluate the filter.
- **Cause:** The nodes dropped duplicate rows unless a listed function needed them, and the list lacked
  `count(*)`.
- **Fix:** They drop duplicates only for `min`, `max` and `any_value`. For other functions, all rows
  reach the coordinator.
- **Test:** `tests/queries/sql_cases/count_rows_coordinator_filter.sql`.
