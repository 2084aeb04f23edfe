# An unmatched quote took gigabytes on a node

- **Found by:** The independent test of memory, crashes and hangs.
- **Symptom:** A CSV file of 600 MB with one stray quote took 1,790 MB before COPY failed.
- **Cause:** A line could grow to 1 GB, whatever the memory limit.
- **Fix:** A line has the limit of other values: half of `mpp.memory_limit`, at least 64 MB. A longer
  one raises 53200 with a hint about quotes.
- **Test:** `test_unmatched_quote_memory` in `tests/test_load_memory.py`.
