# A write with a foreign key failed with 53400 under temp_file_limit

- **Found by:** The independent test of the fix of [insert_select_locks_reference_first](insert_select_locks_reference_first.md). No release has this bug.
- **Symptom:** A large `COPY`, `INSERT ... SELECT` or `UPDATE` failed, where PostgreSQL succeeds.
- **Cause:** The file of its foreign key values counted toward that limit. PostgreSQL queues its checks in memory.
- **Fix:** That file has no quota.
- **Test:** `tests/writes/test_reference_spill_exceeds_file_limit.py`.
- **Cost:** Beyond 65,536 distinct keys the file grows with the rows, and only `mpp.reserved_disk_space` limits it.
