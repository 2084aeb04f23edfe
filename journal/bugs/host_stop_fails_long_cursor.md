# The stop of a whole host failed a long cursor, open writers, and writes beside a cut link

- **Found by:** The independent check of clients' histories (`planned_stop_read`).
- **Symptom:** A cursor that had returned 4.3 million rows, and stayed open for 30 s, failed with 08006 after `mppctl stop` without `--node`.
  Beside a cut link, that stop could also leave no connected nodes with every shard.
- **Cause:** Beyond `mpp.session_memory_limit`, a session forgot which rows it had returned, so the read could not continue elsewhere. The stop of
  a host is also that of a shutdown, and so refused nothing.
- **Fix:** A cursor writes the further hashes to a temporary file. Its repetition matches the new rows against that file in passes, so it
  needs bounded memory, and keeps their order. It also survives a lost node. For what cannot move (a writer, a volatile or very long
  statement, a cut link), the stop of a host refuses as `stop --node` does. It still refuses nothing once it takes a shard's last replica, or
  if no coordinator answers. The systemd unit follows a refused stop with `--force`.
- **A regression of the fix:** The independent test of it found that the repetition held back its new rows, often most of the result, and failed
  with 53100 on a small disk. A scan with only native expressions now returns them at once, and defers at most 32 MB. With other functions, whose
  results might differ, a cursor beyond the memory limit keeps its nodes, so the stop waits or refuses (`test_stop_beside_large_cursor.py`).
- **Limit:** Within the memory limit, such a cursor still moves, as in 0.3.0, and [needs two more runs](held_rows_exceed_disk.md) if its held rows exceed the disk.
  Keeping its nodes would make every small cursor with such a function refuse the stop.
- **Rejected:** The file for every statement, since each large export would hash all its rows; a statement ends by itself, and the stop waits or refuses.
  Under `temp_file_limit` there is no file either: the repetition could exceed that limit where the stop would have waited.
- **Tests:** `test_stop_of_a_host_fails_no_long_cursor`, `test_stop_of_a_host_refuses_to_fail_a_transaction`,
  `test_cursor_continues_beyond_the_memory_limit`, `test_planned_stop_beside_a_cut_link_fails_no_write`, and the seeded `ReturnedRowsTest`.
- **Cost:** With mirrors, a cursor hashes all its rows, and writes 16 bytes for each beyond 4.2 million. A repetition reads that file once for
  each 524,288 rows or 32 MB. A script that stops data hosts beside open transactions needs `--force`.
