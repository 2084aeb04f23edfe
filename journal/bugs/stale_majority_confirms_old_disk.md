# A stale majority confirmed an old coordinator disk

- **Found by:** The independent review of the fixes for the coordinator's succession.
- **Symptom:** One of three replicas had continued alone. While it was down, the other two served
  old rows.
- **Cause:** Replicas were removed although fewer than half of the nodes could store that.
- **Fix:** That now needs `mppctl start --force`. The cost is that writes stay refused while most
  nodes are down.
- **Test:** `tests/standby/test_old_coordinator_disks.py`,
  `test_minority_of_the_nodes_continues_only_when_forced`.
