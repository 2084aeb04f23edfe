# ATTACH PARTITION was refused beside a locking cursor that had rechecked a row

- **Found by:** The independent test of [attachment beside a locking cursor](attach_partition_beside_locking_cursor.md).
- **Symptom:** An `ATTACH PARTITION` that adds a key failed with 55006 if a `FOR UPDATE` cursor had a subquery on the table and had fetched a row that another transaction updated after `DECLARE`.
- **Cause:** The EvalPlanQual executor starts its own query scans, which open the table again. `count_references` in `open_readers.cc` did not count them.
- **Fix:** It counts the scans of all rechecks. They have the cursor's snapshot, and so read the old storage.
- **Same mistake:** If such a subquery first ran after the attachment, PostgreSQL's executor could repeat it. That statement counted as a cursor without a locking clause,
  so `WHERE CURRENT OF` got 40001. It now counts as a part of its cursor.
- **Test:** `tests/ddl/test_attachment_after_recheck.py`.
- **Cost:** The rewrite scans the locators once more for each such reference.
