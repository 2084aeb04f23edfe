# A cluster started with a limit of open files that allowed no session

- **Found by:** The independent test of the operator's tools.
- **Symptom:** With a hard limit of 128, `mppctl start` exited with 0, but each statement on a distributed table
  failed with "the connection to the dispatcher was lost".
- **Cause:** The dispatcher reserves 128 descriptors and one per data node, and gives only the rest to sessions.
- **Fix:** `mppctl` computes the same reserve, and refuses a limit that leaves fewer than 8 sessions before it
  creates or starts a server.
- **Test:** `test_too_low_limit_of_open_files_is_refused` in `tests/operations/test_mppctl.py`.
