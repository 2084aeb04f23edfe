# A view omitted the rows of a clone from its own transaction

- **Found by:** The independent test of clones (`view_omits_rows_of_new_clone`).
- **Symptom:** One transaction cloned a table, and created or refreshed a view on it. Until the next advance, the view and
  the matching queries lacked the clone's rows.
- **Cause:** The base of a view lacks its own transaction, and a clone records no write, so readers omitted the change scan.
- **Fix:** `may_be_written_since` holds for every storage whose creator the base does not see, however it was filled.
- **Test:** `tests/derived/test_cloned_sources.py`.
- **Cost:** Such a view scans the changes until its first advance.
