# ATTACH PARTITION was refused beside a locking cursor

- **Found by:** The follow-up of [the pending checks](attach_partition_pending_checks.md).
- **Symptom:** An attachment that adds a key got 55006 while the session had a `FOR UPDATE` or `FOR SHARE` cursor on the table. PostgreSQL has no error.
- **Cause:** The key needs a rewrite. The cursor goes on reading the old storage, whose ctids name no row of the new one.
- **Fix:** The rewrite treats each version that such a cursor can lock as the row of a trigger event, so the session knows its copy. A lock goes to the copy, which shows the transaction's later
  changes. A version without a copy was changed before the rewrite, and is locked in the old storage, which leads to the newest one. The cursor keeps the old ctid, because a rollback may
  undo the rewrite; `WHERE CURRENT OF` translates it.
- **Tried:** The first version also accepted a cursor that selects `ctid`. `WHERE ctid = ...` then found no row in any of 24 forms, so such a cursor is still refused.
- **Limit:** 55006 also remains for a running statement that changes the table, and if the locators would exceed `mpp.session_memory_limit`. `WHERE CURRENT OF` gets 40001 while a cursor without a locking clause
  reads the old storage, and for a version without a copy.
- **Test:** `tests/ddl/test_attachment_beside_locking_cursors.py`, of which one is seeded; `tests/ddl/test_implicit_rewrites.py`.
- **Cost:** Such a rewrite scans the locators once for each cursor and once more, and its rows pass through the session.
