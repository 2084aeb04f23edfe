# A dump with two wide values in a row did not restore

- **Found by:** The independent review of the fixes for functions and cleanup. No release has it.
- **Symptom:** `pg_restore` failed with 53200 for a row that the cluster had stored.
- **Cause:** The first fix of `unmatched_quote_memory` gave a whole line the limit of one value.
- **Fix:** The limit applies to a quoted field.
- **Test:** `test_line_may_exceed_the_limit_of_a_field` in `tests/load/test_load_memory.py`.
