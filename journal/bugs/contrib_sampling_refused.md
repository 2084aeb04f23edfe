# Sampling methods that choose blocks were refused

- **Found by:** The independent test of clients and connectors.
- **Symptom:** `TABLESAMPLE system_rows` and `system_time` raised 0A000.
- **Cause:** A distributed table has no blocks to choose from.
- **Fix:** The scan stores the table's rows in blocks of 128, in a temporary file beyond `work_mem`, and
  the method chooses among those. Cost: it reads the whole table.
- **Test:** `tests/queries/test_sampling_methods.py`.
