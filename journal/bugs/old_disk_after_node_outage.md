# An old disk can lack a commit from an outage of most data nodes

- **Found by:** The analysis of the fix for `known_old_disk_undetected`.
- **Symptom:** A heap table commits while most data nodes are down. If the coordinator then starts
  with an older disk, and no node that has seen the commit answers, the commit is missing.
- **Cause:** Only the nodes that are up store a commit's position.
- **Fix:** Open. No check can tell such a disk from the current one. Refusing these commits would
  break the promise that work which needs no lost node goes on.
- **Test:** `tests/test_old_coordinator_disks.py`,
  `test_disk_that_lacks_a_commit_from_an_outage_of_all_nodes_is_refused`, an expected failure.
