# An old standby disk that accepted no sessions won the votes

- **Found by:** The review of the fix for `removed_node_elects_old_standby`.
- **Symptom:** A removed and a stale node elected an old copy of the standby's disk, whose last checkpoint was during a
  transaction with many savepoints. Nothing was lost, but both servers then returned 08006.
- **Cause:** `end_recovery_without_sessions` collected the votes without the worker's check of the disk.
- **Fix:** The WAL receiver runs that check first. It reads the layout through the buffer pool, which needs no transaction.
- **Test:** `test_removed_node_elects_no_old_standby_without_sessions`.
- **Cost:** One more round trip before such a promotion.
