# A restarted coordinator with half of its nodes kept the standby from serving

- **Found by:** The independent check of recorded histories.
- **Symptom:** The coordinator and one of two zones failed. The standby served after 12 s if the
  coordinator stayed down, but nobody did if it restarted at once.
- **Cause:** Since the fix of `half_of_nodes_confirms_old_disk`, half of the nodes do not confirm a
  disk. The standby started no election, because its coordinator answered and had lost no majority.
- **Fix:** An unconfirmed coordinator reports the loss of half of the nodes as it does that of a
  majority. A standby whose own disk is confirmed starts the election once enough voters answer it.
- **Rejected:** The standby cannot simply confirm the coordinator's disk. It may have been detached
  without knowing it, which only the votes show.
- **Test:** `test_coordinator_that_restarts_without_half_of_the_nodes_is_replaced` in
  `tests/standby/test_old_coordinator_disks.py`. As an expected failure it had two nodes, with which no
  election is automatic; it now has four.
