# WHERE CURRENT OF changed no row after another transaction's update

- **Found by:** The independent test of the fixes for row locks. Also in 0.3.0.
- **Symptom:** At `READ COMMITTED`, `UPDATE` or `DELETE ... WHERE CURRENT OF` a `FOR KEY SHARE` cursor reported 0 rows if another transaction had updated the row after `DECLARE`.
- **Cause:** The cursor keeps the ctid of its snapshot's version. `get_latest_item_pointer` did not follow the update, so the TID scan found an invisible version.
- **Fix:** `find_current_version` follows the row to its last version, whatever the cursor's lock. It raises 40001 if the row has left its shard, or if a further update commits between the statement's snapshot and this lookup: the nodes return only the last version.
- **Test:** `tests/writes/test_current_of_after_update.py`. The two 40001 cases have no test.
- **Cost:** Further round trips for a cursor with a lock below `FOR SHARE`; not measured.
