# WHERE CURRENT OF changed no row once cleanup had removed the cursor's version

- **Found by:** The independent test of rechecks.
- **Symptom:** At `READ COMMITTED`, a locking cursor fetched a concurrently updated row, with `FOR KEY SHARE` or in a savepoint that was rolled back. Another transaction updated the row again.
  A few seconds later, `UPDATE ... WHERE CURRENT OF` reported 0 rows.
- **Cause:** No snapshot saw the fetched version, so cleanup removed it. [`find_current_version`](current_of_skips_updated_row.md) took the unknown row id for a deleted row.
- **Fix:** When a cursor locks a newer version, the session notes the one that the cursor's snapshot sees, which cleanup retains. The search continues from there.
  A removed version without such a note raises 40001.
- **Test:** `test_change_after_cleanup_of_the_fetched_version` in `tests/writes/test_current_of_after_update.py`.
- **Cost:** One map entry until the transaction ends, for each concurrently updated row that a cursor fetches.
