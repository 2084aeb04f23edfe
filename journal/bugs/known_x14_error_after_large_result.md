# A speculative error was reported after 64 MB of result

- **Found by:** The list of documented limits.
- **Symptom:** A cursor raised 22012 for a row that it never fetched.
- **Cause:** Only a query that had returned no row could be repeated.
- **Fix:** The scan remembers a hash of each returned row, and the repetition skips those. When the
  hashes fill `mpp.session_memory_limit`, the rest of the result waits in a temporary file, as does all of
  it for COPY or if a repetition could have other rows. Always holding back everything would have made a
  cursor over a huge join wait for all of it.
- **Test:** `test_cursor_raises_no_error_for_a_row_after_a_large_result` in
  `tests/queries/test_unreached_expressions.py`.
