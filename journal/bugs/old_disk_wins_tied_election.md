# An old disk can win a tied election

- **Found by:** The analysis of the fix for `old_disk_after_node_outage`.
- **Symptom:** Exactly half of the data nodes, with the first one, are cut off during a commit. The
  other half and the partner are then lost, and a server starts with an older disk. The first half
  elects it without the commit.
- **Cause:** Any half of the nodes suffices for a commit, and the half with the first node for an
  election.
- **Fix:** An election no longer lowers the number of nodes that must confirm a disk, and a server whose
  disk is unconfirmed since its start wins no tie. The same two halves do not confirm a start either
  (`half_of_nodes_confirms_old_disk`, from the review).
- **Cost:** A server that restarts while its partner and half of the nodes are lost needs one of them
  back, or `--force`. A standby that has kept running still wins with the first half. A restarted
  coordinator wins its detachment with the first of two nodes, but serves nothing until the other answers.
- **Tried:** The first fix exempted elections with two voters, A and B, to keep both of these:
  1. If A falls silent, commits go on with B (`docs/failover.md`).
  2. If the standby crashes, A falls silent, and later only A and the restarted standby reach each
     other, the promotion succeeds.

  They cannot both be safe. Copy the standby's disk at the moment at which it crashes in the second case.
  Instead of the crash, cut off A, commit as in the first case, and then start the copy beside A. Neither A nor
  the copy has received anything since that moment, so the promotion succeeds without the commit, even if
  the coordinator and B are only unreachable. The second behavior was given up, because it needs an operator
  anyway. Without the first, the loss of one data node would stop all writes.
- **Not done:** If the standby's shard map already lacks B, A alone could confirm its disk. The election still
  has two voters, so that case needs `--force` too.
- **Test:** `test_old_disk_wins_no_tied_election` and
  `test_half_of_the_nodes_and_an_old_standby_do_not_confirm_an_old_disk` in `tests/standby/test_old_coordinator_disks.py`.
  `test_commits_survive_the_repair_of_a_two_site_partition` has the second case, with the refusal and a forced promotion,
  and the unforced promotion of a standby that has kept running.
