# A rescanned LIMIT had other rows

- **Found by:** The independent test of SQL leads and plain use.
- **Symptom:** `DELETE ... WHERE ctid IN (SELECT ctid ... LIMIT 1)` deleted two rows or none.
- **Cause:** A scan cached its rows only from its second run on, and only within `work_mem`. Each run
  has another order.
- **Fix:** Unless `is_scanned_once()` proves otherwise, a scan stores its rows from the first run,
  beyond `work_mem` in a temporary file.
- **Test:** `test_rescanned_limit_has_the_same_row` and
  `test_rescanned_rows_beyond_work_mem_keep_their_numbers` in `tests/queries/test_repeated_evaluation.py`.
