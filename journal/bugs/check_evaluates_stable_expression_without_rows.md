# A CHECK raises the error of a stable expression that no row reaches

- **Found by:** The independent test of schema changes (`check_evaluates_stable_expression_without_rows`).
- **Symptom:** `ADD CHECK (tenant_id = current_setting('app.tenant_id')::int)` on an empty table failed with 42704.
- **Cause:** Binding a constraint for the nodes evaluates its stable parts, whether or not a row follows. Loads and
  `COPY ... WHERE` bind in the same way.
- **Fix:** `can_check_on_nodes()` evaluates those parts in a subtransaction. After an error, PostgreSQL's executor checks the rows.
- **Test:** `test_check_raises_the_error_of_a_stable_expression_only_for_a_row` in `tests/queries/test_evaluation_order.py`.
- **Cost:** One more evaluation of each stable part for each statement and partition.
