# An unmatched quote took gigabytes on a node

- **Found by:** The independent test of memory, crashes and hangs.
- **Symptom:** A CSV file of 600 MB with one stray quote took 1,790 MB before COPY failed.
- **Cause:** A line could grow to 1 GB, whatever the memory limit.
- **Fix:** A quoted field has the limit of other values: half of `mpp.memory_limit`, at least 64 MB. A
  longer one raises 53200 with a hint about quotes. A first version limited the whole line; its review
  showed that a dump with two wide values in a row then failed to restore.
- **Test:** `test_unmatched_quote_memory` and `test_line_may_exceed_the_limit_of_a_field` in
  `tests/load/test_load_memory.py`.
