# A parallel worker refused to read after a write

- **Found by:** The replay of public bug reports of similar systems.
- **Symptom:** A plan over a heap table failed with 0A000 in a PARALLEL SAFE function that reads a
  distributed table.
- **Cause:** A worker does not know the transaction's buffered writes, and nothing kept the plan from
  starting workers.
- **Fix:** A plan that calls a user-defined function starts none once its transaction has written, or if
  it fills a new table.
- **Test:** `test_function_reads_after_the_transaction_has_written` in `tests/queries/test_parallel_plans.py`.
