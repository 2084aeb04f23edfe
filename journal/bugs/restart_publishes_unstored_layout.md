# A restart publishes a layout that most nodes have not stored

- **Found by:** The independent check of recorded histories.
- **Symptom:** Two of three nodes failed within the failover delay, and a backend of the coordinator
  crashed. The third node alone then acknowledged a commit, and the other two accepted an old disk
  without it.
- **Cause:** A layout that changes the set of nodes takes effect once half of the previous set has
  stored its position. A new dispatcher does not know that set, and publishes the layout on its disk at
  once.
- **Fix:** Open, and not tried yet. The stored layout would have to name the previous set until the
  change has taken effect.
- **Test:** `test_restart_publishes_no_layout_that_most_nodes_lack` in `tests/test_commit_quorum.py`, an
  expected failure.
