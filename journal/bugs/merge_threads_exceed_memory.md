# The memory of merges grew with the number of threads

- **Found by:** The measurements of parallel maintenance.
- **Symptom:** With a write buffer of 128 MB, a node's peak rose from 466 to 905 MB on 32 threads.
- **Cause:** Each thread holds several forms of one column, and its heap retains them. Their number was that of the executor threads.
- **Fix:** Each 32 MB of `mpp.write_buffer` allow one such thread.
- **Measured:** Sorting 2 million rows of 30 columns with `VACUUM`, on 32 threads with a write buffer of 64 MB: 247 MB before, and 148 MB after (one run each).
- **Test:** `test_write_buffer_limits_the_column_threads` in `tests/load/test_merge_memory.py`.
- **Cost:** A node with under 32 MB of write buffer per thread encodes fewer columns at once. With the defaults that is one with under
  about 500 MB of memory per thread, or with over 8 threads and an explicit `mpp.memory_limit`.
