# A function in an upsert saw the statement's later rows

- **Found by:** The independent test of writes, constraints and DDL.
- **Symptom:** A count in SET or RETURNING included rows that were yet to be inserted.
- **Cause:** Only triggers kept a batch from being inserted ahead.
- **Fix:** So does any volatile code between two rows, and a row limit. Cost: 2,000 such rows took 683 to
  1,210 ms instead of 8 ms on a busy machine.
- **Test:** `tests/queries/sql_cases/upsert_function_sees_later_rows.sql`, `tests/writes/test_row_read_ahead.py`.
