# A query in the message of a cursor skipped admission

- **Found by:** The independent review of the fixes for functions and cleanup.
- **Symptom:** Three queries ran with `mpp.role_max_running_queries = 1`.
- **Cause:** Admission told statements apart by their timestamp, which all statements of one message
  share.
- **Fix:** It also compares their portals.
- **Test:** `test_query_in_the_message_of_a_cursor_is_admitted` in `tests/queries/test_admission.py`.
