# A restarted coordinator with half of its nodes keeps the standby from serving

- **Found by:** The independent check of recorded histories.
- **Symptom:** The coordinator and one of two zones failed. The standby served after 12 s if the
  coordinator stayed down, but nobody did if it restarted at once.
- **Cause:** Since the fix of `half_of_nodes_confirms_old_disk`, half of the nodes confirm a disk only
  after an election. The standby starts none while its coordinator answers.
- **Fix:** Open, and not tried yet. The unconfirmed coordinator would have to yield to an election.
  Undoing the cause would bring back a loss.
- **Test:** `test_coordinator_that_restarts_without_half_of_the_nodes_is_replaced` in
  `tests/test_old_coordinator_disks.py`, an expected failure.
