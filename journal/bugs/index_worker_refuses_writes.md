# An index check failed for `temp_file_limit` or a word in a comment

- **Found by:** The independent test of the index check's worker.
- **Symptom:** A one-row INSERT of a writer without SELECT failed with 53400 under `temp_file_limit`, or with 42501 if a comment in the index's function had the name of another role's table. No release has these bugs.
- **Cause:** The session copied all columns of all rows into a temporary file for the worker, and the name guard matched every word of a function's source.
- **Fix:** The session streams only the index's columns through shared memory queues. The guard is removed.
- **Test:** `test_check_needs_no_temporary_file` and `test_unrelated_table_fails_no_insert` in `tests/clients/test_index_check_owner.py`.
- **Cost:** None.
