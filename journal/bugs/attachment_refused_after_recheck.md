# ATTACH PARTITION is refused beside a locking cursor that has rechecked a row (open)

- **Found by:** The independent test of [attachment beside a locking cursor](attach_partition_beside_locking_cursor.md).
- **Symptom:** An `ATTACH PARTITION` that adds a key fails with 55006 if a `FOR UPDATE` cursor has a subquery on the table and has fetched a row that another transaction updated after `DECLARE`. Nothing changes.
- **Cause:** Inferred from the code: the EvalPlanQual executor starts its own query scans, which open the table again. `count_references` in `open_readers.cc` does not count them.
- **Fix:** None was tried. It must count those scans, and check that they read the right storage after the rewrite. Closing the cursor first avoids the error.
- **Test:** `tests/ddl/test_attachment_after_recheck.py`, a strict expected failure.
- **Cost:** None.
