# A restore leaves a plain materialized view that misses later writes

- **Found by:** The independent test of copies and views, and that of backup and restore.
- **Symptom:** `pg_restore` fails at the label of an incremental view if a source is unlogged or a heap table, or if the
  owner has only a grant on it. The dump's `REFRESH` then fills a plain view. With an inheritance child, the view cannot be
  read.
- **Cause:** The label was checked like a new view, and as the view's owner, whose grants follow later in the dump.
- **Fix:** In a restore, the label registers the view whatever its sources are, and `REFRESH` leaves it invalid. The
  privileges are those of the role that sets the label; each read checks the owner's. A view whose query this release refuses
  keeps only its label, and reads its sources.
- **Test:** `tests/derived/test_dump_states.py`.
- **Cost:** None.
- **Cases:** `dump_of_unusable_view`, `restored_view_of_unusable_source_is_stale`, `restored_view_of_grantee_is_stale`.
