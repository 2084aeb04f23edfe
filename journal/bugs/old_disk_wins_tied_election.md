# An old disk can win a tied election

- **Found by:** The analysis of the fix for `old_disk_after_node_outage`.
- **Symptom:** Exactly half of the data nodes, with the first one, are cut off during a commit. The
  other half and the partner are then lost, and a server starts with an older disk. The first half
  elects it without the commit.
- **Cause:** Any half of the nodes suffices for a commit, and the half with the first node for an
  election.
- **Fix:** An election no longer lowers the number of nodes that must confirm a disk. With more than two
  voters, a server whose disk is unconfirmed since its start wins no tie either. A server that restarts while
  its partner and half of the nodes are lost now needs `--force`. The same two halves do not confirm a start either
  (`half_of_nodes_confirms_old_disk`, from the review).
- **Open:** `mppctl promote` of a restarted standby with two data nodes. No automatic election is
  affected. A restarted coordinator wins its detachment with one of two nodes, but serves nothing until the other answers.
- **Why no fix exists for that case:** Call the nodes A and B, where A is the first. Two behaviors are
  promised:
  1. If A falls silent, commits go on with B (`docs/failover.md`).
  2. If the standby crashes, A falls silent, and later only A and the restarted standby reach each
     other, the promotion succeeds (`test_commits_survive_the_repair_of_a_two_site_partition`).

  Copy the standby's disk at the moment at which it crashes in the second case. Instead of the crash,
  cut off A, commit as in the first case, and then start the copy beside A. Neither A nor the copy has
  received anything since that moment, so both are in the same state as in the second case, and the
  promotion succeeds without the commit. Only giving up one of the two behaviors prevents that. Without
  the first, the loss of one data node would stop all writes until an operator acts. The loss needs
  that the coordinator, B and the standby's current disk are all gone, which is every copy of the commit.
- **Test:** `tests/test_old_coordinator_disks.py`, `test_old_disk_wins_no_tied_election`, whose
  promotion with two nodes is an expected failure, and
  `test_half_of_the_nodes_and_an_old_standby_do_not_confirm_an_old_disk`.
