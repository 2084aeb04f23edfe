# The stop of a whole host fails a long cursor, and writes beside a cut link (open)

- **Found by:** The independent check of clients' histories (`planned_stop_read`).
- **Symptom:** A cursor that has returned 4.3 million rows, and stays open for 30 s, fails with 08006 after `mppctl stop` without `--node`.
  Beside a cut link, that stop can also leave no connected nodes with every shard.
- **Cause:** Beyond `mpp.session_memory_limit`, a session forgets which rows it has returned, so the read cannot continue elsewhere. The stop of
  a host is also that of its shutdown, and so refuses nothing; `stop --node` refuses.
- **Not tried:** Keeping the rows' hashes in a file. Every large export would then hash each row and write 16 bytes for it.
- **Tests:** `test_stop_of_a_host_fails_no_long_cursor`, and the second case of `test_planned_stop_beside_a_cut_link_fails_no_write`, are expected failures.
