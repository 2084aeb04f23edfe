# A standby with an old disk never caught up

- **Found by:** The independent check of recorded histories.
- **Symptom:** The standby asked for removed WAL for ever, and the cluster ran without it.
- **Cause:** The replication slot keeps WAL only from the position of the newer disk.
- **Fix:** `mppctl start` compares the standby's position with the coordinator's oldest WAL file, and
  then does what `attach-standby` does, with the same election and checks. All data nodes must be up,
  or an old coordinator could overwrite a current standby (`start_overwrites_current_standby`, from the review).
- **Remainder:** The check gave up after 5 s of the standby's local replay, or while a node was connecting, so one
  start did not always suffice. It now waits for both. Beside a refused drained node, it detached the standby and then
  refused the copy; it now changes nothing (`test_standby_whose_wal_is_gone_is_not_detached_beside_a_refused_node`).
- **Test:** `tests/standby/test_failover_recovery.py`,
  `test_old_standby_disk_whose_wal_is_gone_is_replaced_at_its_start`.
