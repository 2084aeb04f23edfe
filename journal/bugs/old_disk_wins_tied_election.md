# An old disk can win a tied election

- **Found by:** The analysis of the fix for `old_disk_after_node_outage`.
- **Symptom:** Exactly half of the data nodes, with the first one, are cut off during a commit. The
  other half and the partner are then lost, and a server starts with an older disk. The first half
  elects it without the commit.
- **Cause:** Half of the nodes suffice for a commit, and the other half for an election.
- **Fix:** Open. The same two halves no longer confirm a start without an election
  (`half_of_nodes_confirms_old_disk`, from the review). A strict majority
  for a restarted candidate was tried, and ends the failover between two sites that
  `test_commits_survive_the_repair_of_a_two_site_partition` requires. One for commits would stop a
  two-node cluster at the loss of one node. An odd number of nodes has no tie.
- **Test:** `tests/test_old_coordinator_disks.py`,
  `test_half_of_the_nodes_and_an_old_standby_do_not_confirm_an_old_disk`, and the expected failure
  `test_old_disk_wins_no_tied_election`.
