# A lookup through a copy omitted rows whose identity was NULL in an old snapshot

- **Found by:** The independent test of the core.
- **Symptom:** A REPEATABLE READ query missed a row if its snapshot lay between `DROP NOT NULL` and `SET NOT NULL` of the copy's identity, and no rebuild had committed since.
  An advance of a join view in the transaction of that `SET NOT NULL` missed the row too, and stored wrong totals. The upgrade rebuilds all views.
- **Cause:** A lookup joins the table on the identity by plain equality. The identity was checked against the current constraints, not against those of the snapshot.
- **Fix:** A query uses a copy only if its snapshot sees the constraints of the scanned tables. Views and unique keys already had that rule, and share its code.
  For a scan of maintenance, the transaction's own constraints count as newer too.
- **Test:** `tests/derived/test_copy_in_old_snapshot.py`.
- **Cost:** A transaction reads no copy of a table whose constraints are newer than its snapshot. Planning reads the constraints of each scanned partition for each copy; not timed.
